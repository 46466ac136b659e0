# `model install` on a drained station waited until its timeout

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With one waiting request, it printed that a request of the former model remained, and failed after 20 minutes, although
the change was committed.

**Cause.** The switch waits for the former model's requests, and the drain lets none start.

**Fix.** The command ends as soon as only the drain delays the switch, and says that the station switches after `codedlm resume`.

**Other options.** Refusing the installation would miss a drain that starts during the upload. Running the requests would break the drain's
promise.

**Cost.** In this case, exit code 0 means that the model is installed, and not yet that it serves.

**Tests.** `test_installation_on_a_drained_station_switches_after_the_drain`.
