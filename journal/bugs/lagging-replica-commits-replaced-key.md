# A lagging coordinator committed a write of the replaced administrator's key

- **Found by.** An independent tester of the store (a model).
- **How it showed.** A follower's etcd lost its peers for under a second during a key change. The replaced key then created a user's key there, after the leader
  had refused it.
- **Cause.** The administrator's key was checked once, against a mirror of up to 2.5 s ago. The command then waited for the store and did not check it again.
- **Fix.** Every call but the diagnostic ones waits for a current mirror before its key is checked. A command checks its key each time that it is planned, and
  its transaction requires the spec's revision from that check.
- **Cost.** A call with the administrator's key needs one read of the store more, as users' calls always did. Submissions, files and batches
  got [the same check](replaced-key-commits-submission.md) later.
- **Test.** `CommandTest.KeyChangeFencesACommandOfTheReplacedKeyInAStalledStore` and `ApiHandlerTest.NoKeyReadsAUsersDataUnlessTheMirrorIsCurrent`.
