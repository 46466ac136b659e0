# A coordinator sent no heartbeat while it derived lost weight keys

- **Found by.** An independent tester of unattended operation (a model), by reading.
- **How it showed.** With 4 layers of `13b` in memory, a restart was silent for 0.1 s, and for 1.7 s without the key file. The derivation reads the whole model.
  A spare takes over after 300 s by default, which `13b` would reach on a card below about 27 MB/s (an estimate). A working board would then be replaced. No takeover was run.
- **Cause.** `ModelChanger::StartCurrentModel` loaded the model before the control loop ran.
- **Fix.** The load runs on the disk worker, and the start waits for it for at most 30 s. After that, the coordinator runs as one without a model until the load ends, whatever makes it slow.
  It confirms no configuration meanwhile, and a failed load still ends the process.
- **Not chosen.** Never waiting would change what `up`, upgrades and the other coordinators see at every start. Waiting only if the key file exists would miss a damaged one.
- **Cost.** After a load of over 30 s, the API opens before the model is ready. A `board_failure_timeout_seconds` of about a minute or less still lets a spare take over.
- **Measured.** With a FIFO in place of the key file, which blocks the load, the others saw that coordinator as `unavailable` after 27 s and as loading after 36 s. It answered once the load had ended.
  With a wait of 0 s, so that every start takes the new path, 48 process tests of starts, `up`, maintenance, model recovery and audits passed.
- **Test.** `ModelChangerTest.SlowDerivationOfTheWeightKeysContinuesBesideTheControlLoop`.
