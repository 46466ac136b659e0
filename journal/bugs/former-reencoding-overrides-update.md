# An old re-encoding overrode a later change of k

- **Found by.** An independent tester of the store (a model).
- **How it showed.** A station re-encoded from k = 4 to 2. The operator configured 2, and later 4 again, and the station ran with 2.
- **Cause.** The last re-encoding applied whenever its n and k were the configured ones.
- **Fix.** The transaction that changes n or k discards the re-encodings if the last one would apply to the new values. A rollback keeps them.
- **Cost.** Those re-encodings leave the list of automatic actions.
- **Test.** `test_former_reencoding_does_not_override_a_later_change_of_k` in `tests/boards/test_maintenance_waits.py`.
