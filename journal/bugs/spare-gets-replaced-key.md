# A spare got the replaced administrator's key from an outdated coordinator

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Coordinator 0 missed `station update --new-api-key` and returned. `board approve --coordinator 1` then exited 0, and the
spare could accept the replaced key and refuse the current one.

**Cause.** A spare takes the files of the coordinator that replies first. Only an approval
[without the store](storeless-approval-restores-api-key.md) checked the key.

**Fix.** `board approve --coordinator` fails while any coordinator refuses the command's key, and names the update that corrects it. The
former keys in the update record do not count.

**Cost.** The operator must finish the update before the swap. The check is the command's, so it covers neither a direct call of the route
nor an outdated coordinator that is unreachable during the check and replies to the spare afterwards.

**Test.** `tests/boards/test_outdated_coordinator.py`.
