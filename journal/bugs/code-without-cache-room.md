# A lower k could leave the devices no room for the cache

- **Found by.** An independent tester of the limits (a model), by reading. A unit test showed it.
- **How it showed.** With boards that held the shards of `13b` at k = 4, but not three cache blocks, the planner counted them for that k, and the station announced the configured 813 blocks.
- **Cause.** The planner required room for the shards alone, while the capacity ignores a device without room for one block of each coordinator. The range between them is about 4 MB.
- **Fix.** The planner requires those blocks too.
- **Cost.** A board within those 4 MB no longer counts for that k.
- **Test.** `CodeLimitsTest.SmallestDeviceThatCountsForACodeLowersItsCapacity`.
