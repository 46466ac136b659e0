# One coordinator's full disk kept a corrected document from its station

- **Found by.** An independent tester of the documents (a model), at 0813c3b3.
- **How it showed.** With coordinator 0's disk full, every `library add` and `sync` failed, and the other two served the former dose.
- **Cause.** The command chose one coordinator, and moved on only if that was unavailable.
- **Fix.** It exchanges the library with each, and names those that fail.
- **Cost.** The command contacts every coordinator.
- **Test.** `test_confirmed_change_needs_a_majority_and_leaves_the_stores_reserve`.
