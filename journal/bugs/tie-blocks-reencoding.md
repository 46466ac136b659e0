# A coordinator without the store blocked a re-encoding

- **Found by.** Simulator seed 20000000699.
- **How it showed.** The store's leader lost its links to one coordinator and to half of the devices while k was being lowered. No request advanced until the links returned, although the third coordinator was healthy.
- **Cause.** The coordinator that could not reach the leader never saw the record, and kept naming the old k. The devices that the leader reached followed the majority to the new k. The others saw one
  coordinator of each code, and a tie kept the code in use. Neither code had a quorum. A change of the model uses the same rule.
- **Fix.** A ping says whether its sender has lacked the store for 5 s. In a tie, a device follows the code with more coordinators that have the store. A coordinator of 0.4.0 counts as having it.
- **Rejected.** Letting a staged code win every tie: with one coordinator down, each device would change as soon as it had staged, and answers would pause until the last one had. Withdrawing the hello
  without the store: that needs a new connection, which releases the coordinator's blocks in every outage of the store.
- **Tests.** `ShardStoreTest.CoordinatorWithTheStoreWinsATie`, and `SimulatorTest.CoordinatorWithoutTheStoreDoesNotBlockAReencoding`, of whose 12 schedules one failed without the fix.
