# A repeated `drain` did not renew its 30 minutes

**Found by** an independent tester (a model), by reading.

**How it showed.** The command promised 30 minutes, but the drain ended 30 minutes after the first command.

**Cause.** The timers measured how long a flag had been set, and a repetition changed nothing.

**Fix.** A coordinator restarts its timer at each call. For the station, each call increments `drain_count` in the maintenance record, which
restarts the timer of every replica. The command sends that call at its start and at its end.

**Cost.** A new field of the record. A coordinator of an earlier version ignores it, and ends the drain after the first 30 minutes.

**Tests.** `MaintenanceTest.RepeatedDrainRestartsItsTimeout`.
