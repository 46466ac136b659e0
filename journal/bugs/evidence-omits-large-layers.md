# Evidence omitted the blocks of a layer above 32 MiB

- **Found by.** The fix for [evidence about miscomputed blocks](miscomputed-block-evidence-fails.md) left it open.
- **How it showed.** Evidence about a scores or values round of over 29,000 tokens of `13b` counted as complete without its blocks. It would have failed its offline check if a coordinator had miscomputed them.
- **Cause.** A round could have 1,024 blocks of any size, but a file has at most 64 MiB.
- **Fix.** Such a round now has at most 32 MiB of blocks. Above that, the owner fetches the layer, as it already did above 1,024 blocks, and evidence about a fetch has one block. The special case is deleted, and the format is unchanged.
- **Not chosen.** A larger file would take three times its size in memory that no budget counts, and older coordinators could not copy it. Splitting the rounds would add a rarely used path to attention.
- **Cost.** By calculation, a session of `13b` with over 29,000 non-resident tokens moves about four times the bytes for each token. With default memory, an owner has room for over 40,000 resident tokens, and a request has at most 53,695.
  On a one-layer model with 64 KV heads of 256 and 2,200 non-resident tokens, a token took 0.38 s instead of 0.06 s, in one run each on a loaded machine. The evidence about a liar was a fetch of 4.7 MB, and verified.
- **Tests.** `RoundBlockCountTest.EvidenceOfTheLargestRoundFitsOneFile` and `EvidenceBlocksTest.UnknownBlockFailsTheEvidence`.
