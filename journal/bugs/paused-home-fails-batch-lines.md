# A paused station with a busy peer failed a batch's lines for good

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** In an outage of over six refusal timeouts, 96 of 200 lines ended in the error file. Without the peer, the batch only waited.
- **Cause.** The runner started lines while any peer could take jobs, but a peer with questions takes no background job, so each refusal used an attempt.
- **Fix.** A refused line is submitted again only while a coordinator of its own station can compute it.
- **Cost.** A refused line waits for its own station, even if a peer could run it.
- **Test.** `BatchRunnerTest.OutageBesideAPeerThatTakesNoLineFailsNoLine`.
