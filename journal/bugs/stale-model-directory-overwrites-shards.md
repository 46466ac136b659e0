# A coordinator with a former model made every device overwrite its shards

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A coordinator that had missed an installation booted first after a power cut, or two replaced ones had the first model in
`model_directory`. The devices downloaded the former model's shards, and then the right ones again.

**Cause.** An engine named its model to the devices before the coordinator had read the store, and a device follows the first or the most
coordinators.

**Fix.** The engine sends its hello only while the store names its model, or has an active request of it. Until then the devices serve it
only as witnesses.

**Other options.** Only withholding the shards would keep the files, but two such coordinators would still take the devices from the third.

**Cost.** After a power cut, devices start to read their shards only when a coordinator has the store. A missed change of k needed
[another fix](missed-code-change-overwrites-shards.md).

**Tests.** `test_coordinator_with_a_former_model_changes_no_shard`.
