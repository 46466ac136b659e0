# A replaced coordinator's wrong blocks got its successor blamed

- **Found by.** An independent tester of unattended operation (a model).
- **How it showed.** A board miscomputed a block and broke, and a spare took over before the audit. The correction reused the block from a standby and was wrong too, which put the honest spare in quarantine.
- **Cause.** Provenance named only the coordinator's id. An approval revoked nothing, and a failed audit purged nothing if its suspect had been replaced.
- **Fix.** An admission starts a new [cache epoch](../cache-epochs.md). A replaced board that still runs compares its certificate's generation with the admission, and takes no epoch.
- **Cost.** After any replacement of a coordinator, all blocks to which the former board contributed are computed again, also those of running answers.
- **Tests.** `AuditorTest.OnlyTheSuccessorOfAReplacedBoardGetsItsNewEpoch`, `EngineSelfCheckTest.DataOfAFormerEpochIsRefusedWhateverItsFailureCount`, and `SimulatorTest.NothingDependsOnAFaultyBoardAfterItsQuarantineOrReplacement`.
