# Requests are refused while the station is about to recover by itself

- **Found by.** A field test, and a calculation for slow cards.
- **How it showed.** With default settings, requests are refused from 2 minutes after the loss of the quorum until the re-encoding at 10 minutes; one run refused 85. They are refused likewise if the devices need over 2 minutes to load their shards after a power cut.
- **Cause.** The progress clock stands still only during maintenance that has begun, and knows neither a planned re-encoding nor the devices' loading.
- **Fix.** The remediation controller tells its replica when it [expects a recovery](../../docs/design/attrition.md#requests-before-a-recovery), and the clocks of paused requests then stand still. No message or record has changed.
- **Options.** An earlier re-encoding would follow every long reboot. A longer default timeout would also delay the refusals of a station that cannot recover.
  A wait for any planned remedy would make a refusal timeout of 5 s mean 10 minutes, so the remedy must be due within five of those timeouts, which is the ratio of the defaults.
- **Untrusted reports.** Loading counts only if the loading devices complete a quorum, and the limit of an hour for maintenance also bounds this wait.
- **Cost.** A client of such a station waits for 10 minutes and the re-encoding, instead of a refusal after 2. If further devices fail meanwhile, its refusal comes later than before.
- **Tests.** `RemediationControllerTest.RequestWaitsForAReencodingThatStartsAfterTheRefusalTimeout`, `RequestWaitsWhileAQuorumOfDevicesLoadsItsShards`, `RequestIsRefusedIfTooFewDevicesLoadShardsOrTheLoadingStops`, and
  `RemediationPlannerTest.ExpectsARecoveryOnlyIfARemedyRestoresTheQuorumSoon`.
