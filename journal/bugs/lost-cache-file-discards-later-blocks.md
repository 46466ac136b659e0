# One lost metadata file discards the later blocks

- **Found by.** An independent tester of the engine (a model).
- **How it showed.** After a power cut emptied the file of block 2, 118 of a document's 120 blocks were recomputed. No token was wrong.
- **Cause.** A lookup ends at the first missing file, and none starts after that block's recomputation.
- **Open.** No fix was built. A lookup after each pass would delay every prompt by a round trip to each peer, so a reply must first say which later blocks a disk has.
- **Test.** `EngineDiskCacheTest.KnownIssueOneLostFileDiscardsTheLaterBlocks`.
