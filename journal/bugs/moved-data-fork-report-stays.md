# An empty store that ran for minutes left three intact disks stopped with a loss

An independent tester of boards and the operator's commands (a model) found it. An update had given all coordinators new, empty data
directories. After the rollback, the intact disks adopted the fork that the empty store had caused.

## Cause

The empty directories had no model, so their coordinators could not hear the running devices, and created a new store that confirmed writes.

## Fix

Devices [now answer without a model](restore-without-model-accepts-revoked-key.md). Empty disks then report the loss before any store is
created, and that report ends when the intact disks return. If the devices really were silent, the empty store has confirmed writes that the
intact disks lack. The stop is then right, and its message no longer suggests a newer disk.

## Cost

In that last case the operator must still run `accept-loss`.

## Tests

`test_coordinators_without_a_model_read_the_devices` and `RecoveryTest.RestoredBackupIsReportedUntilANewerDiskReturns`.
