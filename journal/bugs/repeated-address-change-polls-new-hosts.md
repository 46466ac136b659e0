# A repeated change of addresses waited at the new addresses, and was rolled back

- **Found by.** Killing `station update --all-at-once` at each step ([interrupted-commands](../interrupted-commands.md)).
- **How it showed.** The command was killed after the store had the new spec. Repeated from a directory that still had the previous one, it gave the board no files.
  The station stayed drained for 300 s, and then rolled the update back.
- **Cause.** The command polled the hosts of the store's spec and of `station.toml`, which were both the new ones. It never learned that the board was released, and only it can certify a new address.
- **Fix.** It also polls the hosts of the rollout's previous `station.toml`.
- **A second bug at a later step.** Killed between the new key of `coordinator-0/` and its certificates, the command could not be repeated: the server for the boards failed with
  "key values mismatch". It now first writes that directory again.
- **Test.** `test_update_takes_effect_and_ends_its_drain` in `tests/boards/check_interrupted_recovery.py`.
