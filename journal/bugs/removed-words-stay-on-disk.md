# `library remove` left the document's words in the index file

- **Found by.** An independent tester of the documents (a model), at 0813c3b3.
- **How it showed.** Names and amounts of a removed file were still in `index-1.sqlite` in plain text.
- **Cause.** FTS5's `delete` only adds markers, and the words stay until their segments are merged.
- **Fix.** An update with a deletion merges all segments, with `secure_delete`, and ends with a checkpoint. The index of 0.5.0 is deleted.
- **Cost.** Each removal or replacement rewrites the keyword tables.
- **Test.** `LibraryReplicaTest.RemovedWordsAndFormerIndexesLeaveTheDisk`.
