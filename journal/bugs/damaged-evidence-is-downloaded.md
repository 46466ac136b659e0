# A damaged evidence file was downloaded although two intact copies existed

- **Found by.** An independent tester of the engine (a model).
- **How it showed.** `evidence list --download` exited with 0, and its file failed `evidence verify`.
- **Cause.** The route never checked the checksum, and the replicator looks at an intact file only once an hour.
- **Fix.** The route answers 503 for a damaged or missing copy, so the command tries the others, and it makes the replicator fetch
  the file at once.
- **Cost.** A download reads the file twice.
- **Test.** `tests/engine/test_evidence_copies.py`, `test_commands_use_neither_a_damaged_copy_nor_a_coordinator_without_the_store`.
