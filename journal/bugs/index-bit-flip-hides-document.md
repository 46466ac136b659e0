# One flipped bit in the search index hid a document

- **Found by.** An independent tester of the documents (a model), at 0813c3b3.
- **How it showed.** After a flip in a keyword, a question about paraquat returned three other products' doses. 14 of 445 random flips changed a result silently.
- **Cause.** Only the returned passages had digests, and SQLite has no checksums.
- **Fix.** The index is opened through a VFS that keeps a checksum in each page. A damaged page fails the search, and the index is built again.
- **Cost.** One SHA-256 for each page that is read or written. The index is built again once, after the upgrade.
- **Rejected.** A digest of the whole file, which takes seconds for a large library and misses a flip after its check. SQLite's own checksum extension is not in Debian's library.
- **Test.** `LibraryReplicaTest.NoBitFlipInTheIndexChangesAResult` flips a bit in every non-zero byte.
