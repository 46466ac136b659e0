# A wrong system prompt from a quarantine survived the release

- **Found by.** An independent tester of unattended operation (a model).
- **How it showed.** `system_prompt` was edited during a quarantine. After the repair and the release, with only correct programs, 4 of 12 chats were wrong, and the repaired coordinator could be put in quarantine again.
- **Cause.** The engine computed the system prompt in quarantine, with the failure count from after the purge, and saved it on disk. A release purged nothing.
- **Fix.** A coordinator in quarantine has no [cache epoch](../cache-epochs.md), so it starts no pass and ends its own jobs. A release starts a new epoch.
- **Cost.** A released coordinator starts without cached blocks.
- **Tests.** `EngineSelfCheckTest.EngineInQuarantineComputesNothingAndKeepsNoJobOfItsOwn`, `AuditorTest.FaultyOwnerIsQuarantinedUntilTheAdministratorReleasesIt`, and `SimulatorTest.NothingDependsOnAFaultyBoardAfterItsQuarantineOrReplacement`.
