# A coordinator that has missed a change of k makes restarted devices overwrite their shards

**Open.** **Found by** a developer of the maintenance commands (a model), by reading the code, and then reproduced.

**How it shows.** One coordinator keeps k = 2 while the others have k = 3. A device that restarts and reaches it first downloads the shards for k = 2,
and must then download the right ones again. This needs manually installed coordinators, because `station update` changes k only while all run.

**Cause.** A device follows the first hello. A coordinator checks its [model](stale-model-directory-overwrites-shards.md) against the store before that, but the store does not record k.

**Why it is open.** A fix needs the code in the store, and a rule for which coordinator may change it. It has not been tried.

**Test.** `test_coordinator_with_a_former_code_changes_no_shard`, which is expected to fail.
