# A coordinator that was off during a key change kept the former key, and no repeat of the command ended that

**Found by** an independent tester of the boards (a model).

**How it showed.** A repeat while the board was off exited 0 with "which this change does not concern". After its return, the
coordinator accepted only the replaced key, and a rolling repeat could not drain it.

**Cause.** The only copy of the former key and files was deleted although a board had been missed.

**Fix.** The [record](interrupted-key-change-locks-out.md) keeps the missed nodes and the keys until those boards have confirmed their
files. The update itself ends, so a later rollback does not undo it. A node that runs without the join file cannot confirm anything,
and leaves the record when it is seen running; a coordinator must also accept the present key.

**Cost.** While a missed board is away, each update applies its change and then exits 1.

**Test.** `test_coordinator_that_missed_a_key_change_gets_it_and_a_backup_does_not_undo_it` in `tests/boards/test_update_record.py`.
