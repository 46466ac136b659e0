# After `disk-cache/` was deleted, blocks in memory were never saved again

- **Found by.** An independent tester of the engine (a model), by reading. A test in virtual time showed it.
- **How it showed.** A document had 10 files. After the deletion and another question about it, it had none, so the next power cut would have cost its recomputation.
- **Cause.** The node's list of files changed only when a read failed, and blocks in memory are not read.
- **Fix.** The check of the free space, once a second, also looks for the index. If that is gone, the node forgets all files, as it does at a start, and writes a new index. The write budget is kept.
- **Cost.** One `open` a second on the disk's thread.
- **Test.** `DiskCacheTest.SavesFilesAgainAfterItsDirectoryWasDeleted`.
