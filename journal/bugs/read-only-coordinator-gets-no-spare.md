# No spare replaced a coordinator with a read-only card

- **Found by.** An independent tester of disks and clocks (a model).
- **How it showed.** The coordinator lost its store member and stayed `recovering`, beside an unused secured spare.
- **Cause.** Its heartbeats counted as presence.
- **Fix.** A coordinator counts as absent while it has neither the store nor a writable disk.
- **Cost.** None known.
- **Test.** `RemediationPlannerTest.SpareReplacesACoordinatorThatStaysWithoutItsStoreOnAReadOnlyDisk`.
