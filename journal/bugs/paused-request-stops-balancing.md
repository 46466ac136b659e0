# A paused background request or a recomputation stops the balancer

- **Found by.** An independent tester of the core (a model), and a run on 14 machines.
- **How it showed.** Beside one flex request, a restarted coordinator had none of nine answers after 30 s. After a power cut and a demotion of 3 s, 25 long answers stayed on one owner for over 5 minutes.
- **Cause.** Every job that was not decoding counted as a prompt, and answers do not move while there are prompts. The crash record of a paused request also stopped all moves. The second case's cause is inferred from the code.
- **Fix.** Only a request without an answer that is not paused counts, or a hosted job that has its turn. The crashes of paused requests are ignored, and jobs without a turn no longer prevent the measurement of an owner's speed.
  The first case now has 3, 2 and 4 answers after 3.1 s. The second was not run again.
- **Cost.** None known.
- **Test.** `OwnerBalancerTest.RecomputationsAndPausedBackgroundRequestsDoNotStopTheMoves`.
