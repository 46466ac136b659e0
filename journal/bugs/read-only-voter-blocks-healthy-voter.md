# A voter with a read-only card kept a healthy one out of the store

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** After `store accept-loss`, coordinators 1 and 2 had to copy the store, and the card of 1 was read-only. Coordinator 2 never got its copy, so every request got 503.
- **Cause.** etcd allows one learner, and the leader always admitted the lowest id that asked. Coordinator 1 asked again after each failure.
- **Fix.** The search starts after the voter that was admitted last. That covers every cause of a failing copy, and not only a read-only card.
- **Cost.** The healthy voter can wait for one failed attempt of the other.
- **Test.** `ContactTimeoutTest.VoterThatKeepsAskingToJoinDoesNotBlockTheOther`.
