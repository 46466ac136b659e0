# One lost metadata file discards the later blocks

- **Found by.** An independent tester of the engine (a model).
- **How it showed.** After a power cut emptied the file of block 2, 118 of a document's 120 blocks were recomputed. No token was wrong.
- **Cause.** A lookup ends at the first missing file, and none starts after that block's recomputation.
- **Fix.** The reply that ends a lookup names the next block that its sender's disk has, and the owner asks its own disk too. The session looks up again once it has computed up to that block.
  A lookup after each pass would have delayed every prompt by a round trip to each peer.
- **Measured.** The tester's script reuses 114 of 120 blocks, with an empty or a damaged file. The pass that computes the lost block also computes the next five.
- **Cost.** One more field in `PrefixReply`. A coordinator of 0.5.0 sends none, so its later blocks are found only by a lookup that starts for another reason.
- **Test.** `EngineDiskCacheTest.LostMetadataFilesCostOnlyTheirBlocksOnAnyOwner`.
