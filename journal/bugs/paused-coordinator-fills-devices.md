# With one coordinator paused, the finished requests in its cache kept the others from storing blocks

- **Found by.** An independent tester who checked the record of clients' requests (a model).
- **How it showed.** On 14 boards with 16 resident blocks, both healthy coordinators went `paused`, all devices `rebuilding`, and four
  admitted requests were refused.
- **Cause and fix.** Those of [the paused coordinator's cache](paused-coordinator-holds-device-cache.md), found a second time. Here the
  paused coordinator had no session, so devices need only evict its unpinned blocks.
- **Cost.** Its finished requests lose their cached prefixes when the others need the memory.
- **Test.** `EngineDeviceMemoryTest.OwnerLearnsThatAnUnusedBlockWasEvicted`.
