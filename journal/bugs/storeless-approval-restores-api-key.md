# `board approve --coordinator` from a backup made a replaced administrator's key valid again

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The backup preceded `station update --new-api-key`, and all coordinators were off during the approval. The command
exited 0, and the spare then accepted the replaced key. `replace --coordinator` wrote the same files even after a 401, and a
`station setup` that the backup showed as unfinished took a 401 for silence.

**Cause.** A coordinator accepts the key of its own files, and only [`station update`](stale-directory-restores-api-key.md) asked whether the
directory's key is current.

**Fix.** All three commands stop if any coordinator answers 401. The first two also need a coordinator that accepts the key, which needs no
store, so the survivor of two broken coordinators suffices. If none is left, nothing can show that the key is current, and `--new-api-key`
writes a new one. The former key stays in the update record, so that `station update` can still reach a coordinator that returns.

Making a new key without being asked was rejected: with a current directory and a survivor that is merely booting, the coordinators would
silently get different keys. The boards' digests are no help beyond this, because a recovery needs the survivor to run anyway.

**Cost.** In a cooperative, `replace --coordinator` no longer works offline with the same key, and the replacement of a station's only
coordinator changes the key. A spare
gets the directory's `station.toml` until the next `station update`.

**`enroll`** got the check later, for a coordinator's files in a directory that has finished `station setup`. It fails after a 401, and goes on
without an answer, which costs a timeout of 5 s. Elsewhere the operator changes the key by editing it, so a refusal would also stop a second `enroll` before
the hosts have the new key.

Without the files of `coordinator-0`, it first skipped the check. It now probes the addresses in `station.toml` with `authority/api-key`. An operator who has
only that backup needs those files for `station update --new-api-key`, so the error says to run `enroll` disconnected from the station first.

**Still open.** `enroll` from a backup writes the backup's key if no coordinator answers, or if the backup lacks a finished setup.
So does an offline `replace` outside a cooperative. Without an answer no fix is possible: a backup has the same bytes as the directory
had while it was current, and both commands must work without a station.

**Test.** `tests/boards/test_outdated_directory.py`, and in `tests/boards/test_update_keys.py`, `test_backup_without_coordinator_files_can_replace_the_key` and
`test_enroll_writes_no_replaced_key`, whose case without a coordinator is expected to fail.

**Closed in 0.5.0.** The key is in [the spec](../station-spec.md), and files from an outdated directory change nothing. Test: `test_hosts_get_a_key_from_the_store_and_options_from_their_directories`.
