# With required audits, a partial outage can give no token and no pause (open)

- **Found by.** The simulator, with 3 of 100,000 seeds: 4270211441, 4270213625 and 4270215227. No real station has shown it.
- **How it showed.** More than f devices withheld or replayed their shares, but a few rounds still finished. In the first seed, answers advanced by a few tokens every 3 s, and their audits confirmed none.
  Clients got no token for over 20 s, and the station reported no pause. A complete answer then waited for over 40 s without a refusal, although the timeout was 12 s.
- **Cause.** The progress clock counts a computed token as progress although its audit withholds it. A complete answer then gets 2 s for each of its tokens while two auditors are not paused, and these alternated between paused and ready.
- **Rejected.** Counting withheld tokens in the simulator's checker. That passed the second seed and delayed the first one's failure, but the client still learns nothing.
  Counting only released tokens in the station would report a pause during every ordinary audit of a long prompt.
- **What a fix needs.** Each replay's furthest position in the heartbeats, so that a replay which keeps restarting counts as stalled.
- **Test.** `SimulatorTest.KnownIssueWithheldTokensHideAnOutage`. 27 of 40 event orders of the first seed show it.
