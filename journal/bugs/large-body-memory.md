# One request of 2 MB raised a coordinator's memory by up to 333 MB

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** A tool whose schema had 690,000 empty strings raised the peak by 333 MB, where a board has about 470 MB to
  spare.
- **Cause.** Only containers were counted, in one of three parses. Each scalar was held in up to three trees and as a template
  value before the prompt's size was checked.
- **Fix.** The values of a body, and those inside the `arguments` of its calls, are counted before parsing and limited to 100,000
  each. A completion may add one for each token of the context, so stored requests replay. The reported bodies now take 2 MB, and
  the largest of seven bodies just below the limit took 70 MB.
- **Not a bug.** A refused body with an `Idempotency-Key` is parsed into one tree, to find a request that an earlier version accepted. The limit of 2 MiB bounds that tree.
  Twelve such bodies of 690,000 values, six at a time, raised a coordinator's peak by 107 MB, which a board has to spare.
- **Cost.** Larger bodies get a 400. The test of an oversized schema now has 99,000 values instead of 600,000, to stay below the
  limit.
- **Test.** `prompt_fidelity_test.cc`, `ValueCountIsLimited` and `PromptOfTokenIdsMayFillTheLongestContext`.
