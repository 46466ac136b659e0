# A running batch got all questions of its user refused

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** Beside a batch with 20 log probabilities, 10 of 10 questions with the same key got 429.
- **Cause.** Background requests could take the user's whole limit of bytes, and the runner refilled any room.
- **Fix.** They stop at half of it, as in the queue.
- **Cost.** A batch with large answers has half as many lines open.
- **Test.** `BackgroundLimitsTest.BackgroundRequestsLeaveBytesForTheirUsersQuestion`.
