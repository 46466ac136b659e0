# The system prompt's job blocked a question and all background work

- **Found by.** An independent tester of the engine (a model).
- **How it showed.** Background requests filled the cache while one coordinator was down. After its return, a short question on it got no token, no pause and no refusal in 40 s.
- **Cause.** The engine's job for the system prompt did not fit, and waited at the head of the queue. The question behind it paused the other owners' background sessions, which released memory only for a job of their own owner.
  A drain or a demotion leaves those owners beyond their parts in the same way, and a longer question hung without any system prompt.
- **Fix.** The engine's own jobs never enter the queue: the system prompt starts only if it fits at once, and the stall probe, which needs no block, always does.
  An owner's load says whether a job waits there, and the others then evict paused sessions down to their equal parts.
- **Cost.** An evicted background session looks its blocks up again, and recomputes those that are gone.
- **Tests.** `EnginePriorityTest.SystemPromptWithoutMemoryDelaysNoQuestionAndEvictsNoPausedJob` and `ForegroundJobTakesItsPartFromThePausedJobsOfOtherOwners`.
