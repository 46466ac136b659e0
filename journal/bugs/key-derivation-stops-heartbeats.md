# A coordinator sends no heartbeat while it derives lost weight keys (open)

- **Found by.** An independent tester of unattended operation (a model), by reading.
- **How it shows.** With 4 layers of `13b` in memory, a restart was silent for 0.1 s, and for 1.7 s without the key file. The derivation reads the whole model.
  A spare takes over after 300 s by default, which `13b` would reach on a card below about 27 MB/s (an estimate). No takeover was run.
- **Cause.** `ModelChanger::StartCurrentModel` loads the model before the control loop runs.
- **Why it is open.** Every first start also lacks the key file. Loading on the disk worker would start each new coordinator's API and heartbeats without its model, which changes what `up`, upgrades and the other coordinators see.
- **Effect.** A working board is replaced, and one spare is used up. No data is lost, and the station answers with its other coordinators.
- **Test.** `ModelChangerTest.KnownIssueStartWithoutAWeightKeyFileDerivesTheKeysOnTheControlThread`.
