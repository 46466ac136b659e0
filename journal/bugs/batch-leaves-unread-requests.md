# Batches left unread requests, which counted against their user for a day

- **Found by.** An independent tester of the clients (a model) saw the first case. A developer (a model) found the other two while reproducing it.
- **How it showed.** On a real station, 2 finished lines stayed unread after the loss of the runner's coordinator, about 190 after each cancellation of a batch, and 95 after a batch had failed at its quota.
- **Cause.** Only the callback of a successful commit of results recorded deliveries. A lost runner never ran it, and a batch that ended early dropped its open lines.
- **Fix.** The transaction that stores a result also records its delivery. The runner records the delivery of every finished request whose batch is no longer active, which also covers those that 0.5.0 has left.
- **Cost.** A transaction stores at most 32 results instead of 64, but their deliveries need no further one. An answer that an ended batch has not stored is retained like a read one.
- **Wrong guess.** The tester also suspected that each commit's copy of all pending results takes up to 48 MiB. With 192 lines of 170 kB, the runner's peak memory was only 3 MB above that of the other coordinators. A commit now shares the results anyway.
- **Tests.** `BatchRunnerTest.StoredResultsAreDeliveredAlthoughTheirRunnerIsLost` and `CancelledBatchLeavesNoUndeliveredAnswer`.
