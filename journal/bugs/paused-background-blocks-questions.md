# The blocks of a paused background request got questions refused

- **Found by.** An independent tester of the engine (a model).
- **How it showed.** After two devices had restarted beside a paused flex request, questions stopped at a block boundary and were refused.
- **Cause.** Nothing repairs the shares of a paused session, so its pinned blocks could not be evicted. New sessions shrank the resident budget, and no block could be sealed.
- **Fix.** A paused session gives up its blocks while running ones wait for room to seal.
- **Cost.** It may have to compute them again.
- **Test.** `EnginePriorityTest.UnstoredBlocksOfAPausedJobMakeRoomForQuestions`.
