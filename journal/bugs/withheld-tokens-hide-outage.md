# With required audits, a partial outage gave no token and no pause

- **Found by.** The simulator, with 3 of 100,000 seeds: 4270211441, 4270213625 and 4270215227. No real station has shown it.
- **How it showed.** More than f devices withheld or replayed their shares, but a few rounds still finished. In the first seed, answers advanced by a few tokens every 3 s, and their audits confirmed none.
  Clients got no token for over 20 s, and the station reported no pause. A complete answer then waited for over 40 s without a refusal, although the timeout was 12 s.
- **Cause.** The progress clock counted a computed token as progress although its audit withheld it. It also took two auditors that were not paused at this instant for working ones.
  These alternated between paused and ready, and each pause discards a coordinator's replays.
- **Fix.** An auditor is stable only 10 s after its last pause. A second clock runs while a request has withheld tokens and too few stable auditors. At first only a released token reset it, which [caused a regression](short-outages-refuse-required-audit.md).
  It causes the pause report and the refusal. It never runs beside two stable auditors, however long their audit takes.
- **Rejected.** Counting withheld tokens in the simulator's checker. That passed the second seed and delayed the first one's failure, but the client still learns nothing.
  Counting only released tokens in the station would report a pause during every ordinary audit of a long prompt.
- **Wrong guess.** That a fix needs each replay's furthest position in the heartbeats. A replay that crawls through a prompt would then hide the outage as well.
- **Cost.** If no token is released after an outage, the pause report and the clock continue for up to 10 s. Without two auditors, the timeout now starts at the first withheld token instead of the last. Rounds and heartbeats are unchanged.
- **Measured.** 27 of 40 event orders of the first seed failed. Now 300 orders of each of the three seeds pass, with the same checker.
- **Tests.** `SimulatorTest.WithheldTokensDoNotHideAnOutage`, `WithheldAnswerTest.RepeatedShortPausesAreAPauseOfTheStationAndEndInARefusal` and `LongAuditWithTwoStableAuditorsIsNoPause`.
