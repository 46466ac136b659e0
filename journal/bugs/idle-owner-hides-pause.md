# An idle owner hid the station's pause

- **Found by.** `test_colluders_that_answer_first_cause_no_wrong_token[14]`, twice, on a loaded machine.
- **How it showed.** All 14 devices lied, and six were excluded. No token came for 134 s, the station reported no pause, and requests were refused. No token was wrong.
- **Cause.** An owner was paused only while it had a round older than 3 s. Its requests then moved to a ready peer, which cancelled those rounds and made it ready again. The
  requests thus circled every 4 s, and one coordinator was always ready. The test passed only when all three stalled together. Demotion and probation, the first suspects, had no part.
- **Fix.** An owner whose job is stopped during a stalled round runs a job of one token, `StallProbe`, and stays paused until it has finished a pass.
- **Rejected.** A pause that lasts for a fixed time lets the station appear healthy whenever it expires. Keeping the stalled pass would keep its sessions' pins on the devices.
- **Limit.** The probe reads no cache block. If devices lie only in attention, each stalled request reports its pause, but an idle coordinator still counts as ready.
- **Test.** `SimulatorTest.LongOutageIsReportedAsAPause` and `EngineRoundsTest.StaysPausedWithoutJobsUntilAPassSucceeds`. The simulator's refusal timeout of 12 s had ended its outages before the requests had circled.
