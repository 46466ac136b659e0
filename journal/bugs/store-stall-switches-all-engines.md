# A short loss of the store during a re-encoding stops every working engine

- **Found by.** A run of `13b` on 14 machines, and an independent tester (a model) who read its logs.
- **How it showed.** The derivation of the new keys stalled etcd for 3 s. All three coordinators replaced their engines at once, and answers paused 130 s early.
- **Cause.** A coordinator without the store counted as one that cannot answer with the old code, and so as having nothing to lose. Its peers also skipped it as the first mover.
- **Fix.** It decides nothing without the store, and its peers skip it only after 5 s.
- **Cost.** The staging starts 5 s later if the first mover has lost the store for good.
- **Test.** `CodeSwitchGateTest.OnlyALongLossOfTheStoreChangesTheFirstMover`. The run on 14 machines was not repeated.
