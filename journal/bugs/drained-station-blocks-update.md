# A rolling `station update` failed on a drained station if a client waited

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** After `drain --station`, one user's question made the update wait for its whole timeout and roll back.
- **Cause.** The coordinator's drain waited for the client, whose request waited for `resume`. Held requests were exempt only [in a partly upgraded station](held-request-ends-coordinator-drain.md).
- **Fix.** They are also exempt while the station is drained.
- **Gap of that fix.** An independent tester of it (a model) found that two clients of one held request still blocked the drain, which compared the number of connections with that of held requests. The comparison is removed, also for a partly upgraded station; the drain still waits for every unfinished request that is not held.
- **Cost.** The restart breaks that client's connection, as with `--all-at-once`, so it must reconnect.
- **Regression.** The drain then [missed slow readers](drain-ignores-slow-reader.md) of finished answers.
- **Test.** `test_coordinator_drain_ignores_a_client_that_the_station_drain_holds` and `test_coordinator_drain_ignores_two_clients_of_one_held_request` in `tests/maintenance/test_drains.py`.
