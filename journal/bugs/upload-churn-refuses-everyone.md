# One user's uploads and deletions filled the store

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** A client that kept uploading and deleting 3.6 MB got every user a 429 after about 100 s, and etcd grew to 2.2 GB.
- **Cause.** A deletion freed the quota at once, but etcd keeps the data until a compaction.
- **Fix.** Each mirror counts the bytes that each user has deleted or overwritten in the last 2 minutes. Beyond a share of 64 MiB, that user's uploads and new batches get 429, and that user's batches start no line.
- **Cost.** One user can replace about 32 MiB of files in 2 minutes. A mirror that reloads forgets its counts.
- **Rejected.** Counting deleted files in the quota itself: a user who follows the advice to delete files would still get 429.
- **Test.** `BatchRunnerTest.DeletedFilesCountUntilTheStoreHasCompactedThem` and `test_deleted_files_limit_only_their_own_user`.
