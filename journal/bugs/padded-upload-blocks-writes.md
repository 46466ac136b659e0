# One upload blocked all writes of a coordinator for two minutes

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** After the upload of a line with 2 MB of trailing spaces, submissions and revocations got 503 for 120 s.
- **Cause.** A line's size was checked after trimming, and stored without. The write queue took etcd's rejection for a transient error, and planned the same mutation first until its deadline.
- **Fix.** The limit of a line includes its white space. For any other cause, the client reports etcd's permanent rejections as `kInvalidArgument`; the queue then commits the group's mutations one by one, and fails the one that is rejected alone. Writes of files and batches also follow all others, so a long upload on a slow card delays no revocation.
- **Wrong guess.** That gRPC's code 3 covers all such rejections. etcd 3.4.23 gives it for 1.7 MB, a duplicate key and too many operations, but beyond 2 MiB it gives code 8, which a full database also has.
- **Cost.** A group with a rejected mutation takes one commit for each of its mutations, and uploads wait for all other writes.
- **Test.** `BatchRunnerTest.WriteThatTheStoreRejectsFailsAloneAndAtOnce` and `SubmissionOvertakesALongUpload`, `EtcdClusterTest.TransactionThatCanNeverSucceedIsAnInvalidArgument`, and `test_invalid_body_fails_only_its_line`.
