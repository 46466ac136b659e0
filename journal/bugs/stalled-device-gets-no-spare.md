# A device that never loaded its shards got no spare

- **Found by.** An independent tester of unattended operation (a model), by reading. A test of the planner showed it.
- **How it showed.** A device that answered pings, but stayed `rebuilding` without a further shard, was never replaced, unless it reported too little memory.
- **Cause.** The planner counted every rebuilding device as working.
- **Fix.** A spare replaces a device that has loaded no further shard for the takeover time, and at least for the refusal timeout, while most connected devices are ready.
- **Wrong guess.** That a rebuilding device lacks shards. A tester of the fix (a model) saw a spare replace a healthy one during a long repair of its cache, so only a device that lacks a shard now counts.
- **Cost.** A spare is used up if the cause was the coordinators or the network. Its successor then stalls too, and stays, so each slot takes at most one spare while the assigner runs.
- **Not chosen.** Dropping the rule for undersized devices. That one also applies while no device is ready, and to a successor.
- **Test.** `RemediationPlannerTest.SpareReplacesADeviceThatLoadsNoShardBesideReadyOnes`, `NoSpareReplacesADeviceThatLacksOnlyCacheBlocks` and `NoSpareReplacesADeviceWhileMostOthersLoadNoShardEither`.
