# One partition triples the hold time

- **Found by.** An independent tester of the core (a model).
- **How it showed.** After a single partition, a coordinator stayed demoted for 9 s instead of 3 s.
- **Cause.** Its hold time expired while it heard no peer. Peers that are heard again excuse a replica's delay for 0.7 s, so it was reinstated with a delay of 11 s, and then lagged again.
- **Fix.** A demotion does not end while the replica's delay exceeds its tolerance beside the same peers, and only a lag after a reinstatement is a relapse.
- **Cost.** None.
- **Test.** `DemotionOfEachCoordinatorTest.SinglePartitionIsNoRelapse`.
