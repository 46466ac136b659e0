# `station update` gave the new key to a board that a manually installed coordinator had replaced

**Found by** an independent tester of the boards' fixes (a model).

**How it showed.** After `replace --coordinator 1` the former board returned, and was told that it is in use. `station update --new-api-key`
installed the key there, failed on the address conflict, and could not roll back.

**Cause.** A coordinator's generation comes from its admissions, and only a board's report or an approval made one.

**Fix.** In a cooperative, a coordinator whose certificate names no board records its own admission once it has the store, if its generation is
above all recorded ones. The issued generation was no substitute, because a certificate that is never installed must replace nothing.

**Cost.** `board history` has a `setup` row without a serial number. As after an approval, the voters refuse the former board, which erases its
coordinator once the successor serves. The format is unchanged.

**Test.** `test_board_that_a_manual_host_has_replaced_gets_no_new_key` in `tests/boards/test_update_keys.py`.
