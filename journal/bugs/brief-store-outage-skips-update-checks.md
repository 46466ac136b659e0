# A short outage of the store made an update skip its checks and its drain

- **Found by.** An independent tester of the store (a model).
- **How it showed.** `station update --all-at-once` started while no coordinator had the store. The store returned during the discovery of the boards, but the command still installed a file that the station would have refused.
- **Cause.** The first replies selected the path.
- **Fix.** If a coordinator has answered without the store, the command asks again after the discovery.
- **Cost.** Such an update waits up to one more timeout for coordinators that are off.
- **Test.** `test_update_uses_a_store_that_returns_during_its_discovery` in `tests/boards/test_update.py`.
