# `cooperative remove` confirmed a removal that the station had lost

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** A removed station was restored from an earlier backup. A repeated `cooperative remove` and `cooperative sync` exited 0, and the station accepted revoked member keys.
- **Cause.** With the file `removal-confirmed`, no command contacted the station again.
- **Fix.** Those two commands always send the removal. The file only suppresses their error, because a removed station is usually switched off.
- **Cost.** They wait up to 5 s for each coordinator of a removed station that is off, until its directory is moved out of `stations`.
- **Still open.** A restored station that they cannot reach is not reported. No fix was built: it is as silent as a removed station that is switched off,
  so a report would make every `cooperative sync` fail after a removal. `test_sync_reports_an_unreachable_station_that_has_lost_its_removal` is expected to fail.
- **Test.** `test_confirmed_removal_is_resent_after_a_loss_of_the_store` in `tests/cooperative/test_cooperative_restarts.py`.

Since 0.5.0 the commands name each removed station that they cannot reach, and still exit with 0. The case needs a rollback of the station's store and of its devices' witnesses.

Failing until the operator moves the station's directory out of `stations` was rejected. Each operator would do that right after a removal, and no command
would then repeat the removal to a restored station, even a reachable one.
