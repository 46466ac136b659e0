# `station update` gave the new administrator's key to a replaced coordinator's board, and left the station drained

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** The successor was off, and the replaced board was on and suspended. The update installed its files there, waited for a coordinator
  that never started, and failed in its rollback too.
- **Cause.** The update took the highest generation among the boards that reported. That had sufficed while a replaced board erased itself at once, before it
  was only [suspended](stale-replacement-erases-store.md). A failed rollback also returned before the end of its drain.
- **Fix.** The update reads the coordinators' generations from the station, and takes a board with a lower one for absent. It also prefers the stored
  generation to the higher one of an abandoned recovery. For a station without a store, a board reports that it is suspended. After a failed rollback the
  command resumes the station if a coordinator can serve; otherwise the drain keeps the waiting requests from being refused.
- **Cost.** One more request for each update. Without the store, the command relies on the board's own report.
- **Tests.** `tests/boards/test_update_members.py`.
