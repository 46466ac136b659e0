# `drain` allowed a restart after which no request was acknowledged

- **Found by.** An independent tester of the store (a model).
- **How it showed.** After a re-encoding and a power cut, `drain --coordinator 2` succeeded with four of seven devices. Without that coordinator, every submission got 503.
- **Cause.** Voters that start without k + f devices use no witnesses. Health knew that, but the restart check required only n - k + 1.
- **Fix.** After a re-encoding, the check requires both counts.
- **Cost.** The status does not show how the voters started, so such a drain, and an update or upgrade that needs it, is also refused without a power cut.
- **Test.** `RestartCheckTest.ReencodedStationNeedsTheReadQuorumOfWitnesses`.
