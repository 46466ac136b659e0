# With read-only devices, a restart of a coordinator counted as safe, and clients then retried without end

An independent tester of the store (a model) fixed it. Without one voter, a submission needs n - k + 1 devices that can write. `drain`, `upgrade` and a rollout counted every device in contact,
so they could stop a coordinator beside k read-only devices. Each submission then got 503, which tells a client to try another coordinator, although none could accept it.

## Fix

The restart check omits the devices with the health reason `disk_error`. While protection fails and k devices report that error, a new submission gets 429, as for a full disk. Nothing is committed for it.
A repeated submission whose first copy was committed still gets 503, because that request exists.

## Rejected approaches

- An acknowledgement by two voters alone: a rollback of one of them could lose the request.
- 429 for every failed protection: a partitioned or forked coordinator fails alone, and devices that are off return after a reboot. Clients must keep retrying in both cases.

## Cost

The first submissions after the fault wait for the protection's timeout of 10 s, and get 503.

## Tests

`RestartCheckTest.DeviceThatCannotWriteIsNoWitness`, `RequestLogTest.FailedProtectionIsResourceExhaustionOnlyWithoutEnoughWritableDevices`.
