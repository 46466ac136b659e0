# Without a resident cache, each request restarted an idle-time audit

- **Found by.** An independent tester of unattended operation (a model).
- **How it showed.** With `resident_cache_bytes = 0`, an audit that needed 4 s was still pending after 25 idle gaps of 1 s.
- **Cause.** A paused replay gave up its blocks when few resident blocks were free. That count follows the configured limit, not the memory.
- **Fix.** It gives them up only if the memory is what limits the resident budget.
- **Cost.** None.
- **Test.** `EngineReplayTest.StartsNoRoundWhileTheStationIsBusyAndKeepsItsProgress`, which now has no resident cache.
