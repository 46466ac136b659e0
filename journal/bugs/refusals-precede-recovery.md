# Requests are refused while the station is about to recover by itself

- **Found by.** A field test, and a calculation for slow cards.
- **How it showed.** With default settings, requests are refused from 2 minutes after the loss of the quorum until the re-encoding at 10 minutes; one run refused 85. They are refused likewise if the devices need over 2 minutes to load their shards after a power cut.
- **Cause.** The progress clock stands still only during maintenance that has begun, and knows neither a planned re-encoding nor the devices' loading.
- **Open.** No fix was built. An earlier re-encoding would follow every long reboot, and a device's report of progress is untrusted, so it cannot stop the clock without a bound. A longer `refusal_timeout_seconds` avoids both.
- **Test.** `RemediationPlannerTest.KnownIssueRefusalsStartBeforeTheReencodingThatRestoresTheQuorum`, `ShardLoadingTest.KnownIssueRequestIsRefusedWhileTheDevicesLoadTheirShards`.
