# A device that kept restarting starved the repair of another

- **Found by.** An independent tester of the engine (a model), by reading. A test in virtual time showed it.
- **How it showed.** Beside a device that restarted every 2 s, a rebooted device lacked its shares for 88 s instead of 6.5 s, so the session had one spare share less.
- **Cause.** Each repair took the first block that any device lacked, so it returned to the first blocks after each restart.
- **Fix.** Rate-limited repairs sweep over the blocks: one that was written during the present sweep waits for the next. The same case now takes 10.3 s.
- **Cost.** One more scan of the sessions' blocks in a tick without a repair. Urgent repairs are unchanged.
- **Test.** `EngineCacheTest.DeviceThatKeepsRestartingDoesNotStarveTheRepairOfAnother`, for resident blocks. The test model's other blocks fit in one fetch, so it shows no starvation there.
