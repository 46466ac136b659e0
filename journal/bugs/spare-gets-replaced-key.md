# A spare got the replaced administrator's key from an outdated coordinator

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Coordinator 0 missed `station update --new-api-key` and returned. `board approve --coordinator 1` then exited 0, and the
spare could accept the replaced key and refuse the current one.

**Cause.** A spare takes the files of the coordinator that replies first. Only an approval
[without the store](storeless-approval-restores-api-key.md) checked the key.

**Fix.** `board approve --coordinator` fails while any coordinator refuses the command's key, and names the update that corrects it. The
former keys in the update record do not count. That check missed an outdated coordinator that the command could not reach, which a review (a model)
predicted and a test reproduced. So the approval also stores the digest of the key that authorized it, and a coordinator with another key gives the
board no files.

**Cost.** The operator must finish the update before the swap. A board that is off from its approval until after a change of the key needs a new
image and another approval, as its log says. Coordinators of 0.3.0 neither write nor compare the digest, so only the command's check covers them. An
outdated coordinator still accepts its own key, also for an approval, until it is updated.

**Test.** `tests/boards/test_outdated_coordinator.py`.
