# A former model in `model_directory` stopped a replacement coordinator

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After `model install` and a `station update` with a `device_memory_bytes` that fitted only the new model, a spare with the former
model in `model_directory` exited at every start. So did a coordinator with an emptied data directory.

**Cause.** A coordinator loads its local model before it can read the store, and an error of that load ended the process.

**Fix.** If the data directory has never loaded that model (it has no weight keys), the coordinator logs the error and starts without a model. If the
store names an installed model, it copies that one. Otherwise it exits with the error.

**Rejected without trying.** Deferring every load error. A coordinator whose new version or options reject the running model would briefly report
itself as paused, and `upgrade` could take that for its return and restart the next one.

**Cost.** A new coordinator whose options reject the only model exits once it has read the store, and not at once.

**What remains.** A coordinator that was down during the installation, keeps its data directory and gets such options before its
next start still exits. Start it with the former options until it has the new model. No fix was tried, for the reason above.

**Tests.** `test_new_coordinator_ignores_a_former_model_that_its_options_reject` fails without the fix.
`test_options_that_reject_the_only_model_stop_the_coordinator` checks the deferred exit.
`test_coordinator_that_missed_an_installation_accepts_options_for_the_new_model` is expected to fail.

**Closed in 0.5.0.** The disk records the options with which it last loaded a model, and with other options the error is deferred too. A new version with the same options still exits at once. `test_coordinator_that_missed_an_installation_accepts_options_for_the_new_model` passes.
