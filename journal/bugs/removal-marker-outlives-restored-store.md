# `cooperative remove` confirmed a removal that the station had lost

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** A removed station was restored from an earlier backup. A repeated `cooperative remove` and `cooperative sync` exited 0, and the station accepted revoked member keys.
- **Cause.** With the file `removal-confirmed`, no command contacted the station again.
- **Fix.** Those two commands always send the removal. The file only suppresses their error, because a removed station is usually switched off.
- **Cost.** They wait up to 5 s for each coordinator of a removed station that is off, until its directory is moved out of `stations`.
- **Gap of that fix.** A restored station that they could not reach was as silent as a removed station that is switched off, so both commands exited with 0.
- **Test.** `test_confirmed_removal_is_resent_after_a_loss_of_the_store` and `test_sync_reports_an_unreachable_station_that_has_lost_its_removal` in `tests/cooperative/test_cooperative_restarts.py`.

The case needs a rollback of the station's store and of its devices' witnesses. Silence cannot tell such a station from one that is off, so the fact must come from the operator:

| Option | Verdict |
|---|---|
| Name the silent station, and exit with 0 | The first attempt. A script sees a success |
| Fail until the operator moves the station's directory out of `stations` | Each operator would do that right after a removal, and no command would then repeat the removal to a restored station, even a reachable one |
| Member keys that expire, or a lease that a station must renew | A station that is cut off must keep serving, and boards have no reliable clock |
| An option of `cooperative remove` | That command takes a name in the registry, which a successor may have by then |
| Fail until `cooperative sync --erased NAME`, and keep sending the removal afterwards | Chosen. A station that answers loses the mark, and is reported |

The mark lists the removals that it covers, so it does not outlast a renaming and a second removal. An old copy of the directory lacks it, and fails.

What no command can change: between its restoration and the next contact, the station accepts member keys, as any station does that is cut off from a revocation.
