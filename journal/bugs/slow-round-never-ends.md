# A round that needed over 10 s never ended

- **Found by.** An independent tester of the engine (a model), by reading. A test in virtual time showed it.
- **How it showed.** With every device's reply delayed by 9 s, a token took 81 s. With 11 s, there was none after 600 s.
- **Cause.** An attempt was abandoned after a fixed 10 s, and the next one started the same work again. Cache rounds had the same timeout, after which their blocks counted as lost.
- **Fix.** The timeout is twice the delay of the slowest reply to any attempt at the round, or to the last accepted weight round, between 10 and 120 s. At most the first slow round loses attempts.
  A cache round is never repeated, but always follows a weight round. After a rejected result, more than f devices must be slow, so that liars cannot postpone the next attempt.
- **Measured.** On 14 boards whose devices had links of 0.2 Mbit/s, with a feed-forward size of 32,768, 0.5.0 refused a prompt of 16 tokens after 120 s. It now completes in 44 s, and equals the reference.
- **Wrong guess.** The first version doubled the timeout after each attempt. The simulator refuted it with seed 4000000145: nine devices withheld their shares for 25 s, and a request was refused 12 s after they had healed, because the next attempt was not yet due.
- **A second cause.** A device drops the work of an abandoned attempt, so one that answered pings but suddenly needed over 10 s for its first tile never replied: a test got a token at 9 s, and none in 120 s at 11 s.
  A device's keep-alives now name the rounds that it has been working on for over 1 s, and for a weight round that counts like a slow reply. A device that has dropped a request names none, so it is still repeated after 10 s.
- **Not chosen.** Keeping abandoned attempts open would add one copy of the work every 10 s on devices that are already too slow. A plain keep-alive does not say which round the device has, so other rounds would postpone a dropped one.
- **Cost.** One new field, which 0.5.0 ignores and does not send. If the honest devices give no quorum and no result was rejected, a liar's false report can postpone the next attempt for up to 120 s, as its slow replies already could.
  The station still reports a pause while a round is over 3 s old, and the refusal timeout still applies to each token.
- **Tests.** `EngineRoundsTest.WeightRoundsOfOverTenSecondsFinish`, `CacheRoundsOfOverTenSecondsFinish` and `DevicesThatNeedOverTenSecondsForTheFirstTileFinishTheirRounds`.
