# A spare of an unsupported release counted as a rebuilding device

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** Spares with 0.4.0 took over in a station with a model of arithmetic version 2, and stayed `rebuilding` for good. k never fell, and `upgrade` refused to restart them. Spares with 0.5.0 serve.
- **Cause.** The device refuses the hello and answers pings, which the pool called `rebuilding`. Remediation, the restart check and the upgrade all wait for that state to end.
- **Fix.** A device before 0.5.0 without a shard is `unavailable`, and health names its version and `codedlm upgrade`. The upgrade also ignores the version that an excluded device reports, which could pass for a downgrade.
- **Not chosen.** Refusing such a spare at its approval. Blank boards of 0.4.0 and 0.5.0 send the same report, so this would also refuse working spares.
- **Cost.** None known.
- **Test.** `RoundRunnerTest.DeviceOfAnUnsupportedReleaseIsUnavailableWithoutShards`, `StationHealthTest.NamesTheVersionOfAnUnsupportedDevice`, `test_version_of_an_excluded_device_does_not_block_an_upgrade`.
