# A station without any fault paused once its cache was full

- **Found by.** An independent tester (a model).
- **How it showed.** With no resident blocks, 24 of 30 long prompts paused with a reason that blamed the devices.
- **Cause.** The owners' limits add up to all of the devices' memory. An owner wrote a new block before its next tick released an old one,
  and the blocks that only a standby or a slice held counted for nobody. A full device dropped the share, and the owner wrote it again after 5 s.
- **Fix.** A full device [evicts blocks that no session uses](paused-coordinator-holds-device-cache.md). An owner sends the unpinned blocks
  of finished sessions before it writes a new block, and again after a reconnection.
- **Not chosen.** Spare room in the memory plan. It would have lowered the capacity, and no fixed amount covers the copies of standbys.
- **Cost.** One small message to the devices in each tick in which a session ends or reuses blocks, or a peer's block arrives.
- **Test.** `EngineDeviceMemoryTest.BlocksOfFinishedJobsDelayNoWrite` and `ReconnectionLeavesUnusedBlocksEvictable`.
