# Evidence about a miscomputed block failed its offline check

- **Found by.** The simulator, in 11 of 400 seeds with audits. Its checker then exempted the case.
- **How it showed.** A device lied about a block that a faulty coordinator had miscomputed. It was excluded, but `evidence verify` rejected the file.
- **Cause.** The verifier computed the blocks from the model, and the device had never been given those.
- **Fix.** Before it saves evidence of a cache round, the coordinator fetches that layer of the blocks from the other devices. The verifier uses those blocks if they differ from the model's, and only if their shares have the checksums that the device was given.
- **Not chosen.** Accepting the other shares alone whenever the checksums differ from the model's. Any k shares decode to something, so that check could not fail.
- **Cost.** One fetch of a layer before such an exclusion, during which the device is not used, and 72 kB in the file for each narrow block of `13b`. If the fetch fails, the device stays in use. The field is optional, so the format's version is unchanged.
- **Fixed later.** Blocks whose layer exceeded 32 MiB were [left out](evidence-omits-large-layers.md).
- **Tests.** `EvidenceTest.VerifiesALieAboutMiscomputedBlocksOnlyWithTheGivenBlocks`, and the simulator, which now verifies every file.
