# A coordinator sends no heartbeat while it derives lost weight keys (open)

- **Found by.** An independent tester of unattended operation (a model), by reading.
- **How it shows.** With 4 layers of `13b` in memory, a restart was silent for 0.1 s, and for 1.7 s without the key file. The derivation reads the whole model.
  A spare takes over after 300 s by default, which `13b` would reach on a card below about 27 MB/s (an estimate). No takeover was run.
- **Cause.** `ModelChanger::StartCurrentModel` loads the model before the control loop runs.
- **Why it is open.** Every first start also lacks the key file. Loading on the disk worker would start each new coordinator's API and heartbeats without its model, which changes what `up`, upgrades and the other coordinators see.
- **First attempt (f2a0175e, reverted).** The load ran on the disk worker, and the start waited for it for at most 30 s. After that, the coordinator sent heartbeats and served its API without a model.
  Independent testers (models) blocked the load with a FIFO in place of the key file, and found two regressions:
  - With all three coordinators loading, the progress clock ran and refused an acknowledged request, and `/v1/models` returned 200 with an empty list.
  - A loading coordinator 0 stopped all batches: 0 of 5 lines after 20 s. By reading, it became the assigner and submitted the lines to its own API, which answered 503.
- **Second attempt (71e56ee1, reverted).** A loading coordinator reported a pause reason of its own, which held the requests as for maintenance and made `/v1/models` return 503.
  That fixed the first regression, but did not address the second.
- **Why both were reverted.** The regressions are worse than this bug, and a board whose card hangs during the load would send heartbeats and never be replaced.
  A further attempt must keep a loading coordinator from assigning, hold the requests, and tell a slow load from a hung one.
- **Cost of the revert.** The effect below, and no other.
- **Effect.** A working board is replaced, and one spare is used up. No data is lost, and the station answers with its other coordinators.
- **Test.** `ModelChangerTest.KnownIssueStartWithoutAWeightKeyFileDerivesTheKeysOnTheControlThread`.
