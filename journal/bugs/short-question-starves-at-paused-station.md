# Later requests overtook a short question at a paused station

- **Found by.** An independent tester of the fleet (a model).
- **How it showed.** A question was refused after 40 s, while a peer answered over 600 later requests with longer prompts.
- **Cause.** Each free slot of a peer went to a new job, or to the longest waiting prompt.
- **Fix.** The jobs on a paused engine get the slots in their order of submission, foreground first, and a new job queues behind them.
- **Cost.** A new job waits up to 0.1 s longer while others wait.
- **Test.** `FullPeersTest.LaterJobsWithLongerPromptsDoNotOvertakeAQuestion`.
