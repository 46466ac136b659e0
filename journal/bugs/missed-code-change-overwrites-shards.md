# A coordinator that had missed a change of k made restarted devices overwrite their shards

**Found by** a developer of the maintenance commands (a model), by reading the code, and then reproduced.

**How it showed.** One coordinator kept k = 2 while the others had k = 3. A device that restarted and reached it first downloaded the shards for k = 2,
and then the right ones again. This needs manually installed coordinators, because `station update` changes k only while all run.

**Cause.** A device follows the first hello. A coordinator checked its [model](stale-model-directory-overwrites-shards.md) against the store before that, but the store did not record k.

**Fix.** Each coordinator records its n and k in its `node/` key. It sends no hello while a majority of the voters have recorded one other code, and logs
that. So no coordinator decides alone: a change takes effect when the second voter has it.

**Other options.** Heartbeats could carry the code, but after a power cut the outdated coordinator and one other would be tied. A device could wait
for a second hello, but only for a limited time.

**Cost.** One write at a coordinator's first start and after each change. A coordinator of 0.3.0 records nothing, and is not held back.

**Test.** `test_coordinator_with_a_former_code_changes_no_shard`.
