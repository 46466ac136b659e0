# `evidence list` said that nobody was excluded while a liar was

- **Found by.** An independent tester of maintenance (a model).
- **How it showed.** A coordinator that had restarted without reaching the others gave an empty list.
- **Cause.** The command believed the first coordinator that answered, although its mirror was not loaded.
- **Fix.** It prefers a coordinator that has the store. If there is none, it prints what is known and exits with 1.
- **Cost.** None.
- **Test.** `tests/engine/test_evidence_copies.py`, `test_commands_use_neither_a_damaged_copy_nor_a_coordinator_without_the_store`.
