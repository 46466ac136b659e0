# `station update` forgot the key of a coordinator that had missed a recovery's `--new-api-key`

**Found by** an independent tester of the operator's tools (a model). Its script was lost, so the case was reconstructed from the code.

**How it showed.** A coordinator was down during `board approve --new-api-key` or `replace --new-api-key`, and during the next update, which
exited 0. After its return it accepted only the replaced key, which the directory no longer had.

**Cause.** The recovery recorded the former key, but no missed node. The update compared the directory before and after its own change, found
that the absent coordinator was not concerned, and deleted the record.

**Fix.** The recovery records every coordinator as missed. An update removes each that has confirmed its files or, on a manual host, the key.

**Cost.** After such a recovery, each update exits 1 while a coordinator is absent.

**Test.** `test_update_keeps_the_key_of_a_coordinator_that_missed_a_recovery` in `tests/boards/test_update_unverified_nodes.py`.
