# A voter of 0.2.0 that was down counted as upgraded, and later refused a request

- **Found by.** An independent tester of the fixes to the registry and to upgrades (a model).
- **How it showed.** Only coordinator 0 was upgraded, and coordinator 1 started last. Coordinator 0 acknowledged a structured
  request. After a stall of 2 s, coordinator 1 became the assigner and refused it.
- **Cause.** [Accepting such requests beside the last former voter](upgrade-former-assigner-refuses-request.md) relies on
  coordinators 0 and 1 being upgraded. A silent coordinator's version defaults to the current one.
- **Fix.** The request is accepted only if both have been heard with the current version.
- **Cost.** A coordinator that restarts during an upgrade from 0.2.0 answers such requests with 503 until it has heard the other
  of the two.
- **Test.** `UpgradeFromFirstMaskTest.VoterThatWasNeverHeardDoesNotCountAsUpgraded`.
