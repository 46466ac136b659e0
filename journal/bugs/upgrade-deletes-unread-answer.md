# An answer from before an upgrade was deleted unread

- **Found by.** An independent tester of the operator's tools (a model), at 0813c3b3.
- **How it showed.** A request that was acknowledged at cluster version 4 gave 404 after 10,000 further ones, although nobody had read it.
- **Cause.** Only cluster version 5 records that an answer is unread, and no migration added that record.
- **Fix.** A migration marks every request of a store of version 4 as unread.
- **Cost.** Such a store does not know which answers were read, so all count against their users' limits until they expire. A store that 0.5.0 has already raised is left as it is.
- **Test.** `ClusterUpgraderTest.AnswersOfClusterVersion4BecomeUnread`.
