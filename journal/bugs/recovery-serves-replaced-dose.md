# After a recovery, a station served a replaced library document

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** `library add` replaced "25 kg/ha" by "2.5 kg/ha". The former dose was served again, with health `ok`, after a restore of all cards and `store accept-loss`, after two approvals beside a coordinator that had been off,
  and after a start of that coordinator with one old card.
- **Cause.** A library change wrote nothing to the store, so the devices could not reveal a disk from before it. No recovery command exchanged the library, although it ran with the directory that has the current one.
- **Fix.** A coordinator writes a command record when it has the revision of an exchange, so old disks wait or report a loss, as for any other write. `store accept-loss` exchanges the library before the store starts,
  and the approval without the store does so at its end. Both fail and name `library sync` if they cannot. The advice after a loss also names the model.
- **Rejected.** Waiting for that write. The exchange works without the store, and would then fail with one voter and most devices down.
- **Cost.** A few small writes for each library command and coordinator. A library change that only old disks lack now needs `store accept-loss`. The two commands also ask the cooperative's other stations, and so wait for the timeout of an unreachable one.
- **Still open.** A change that a station takes while it has no store is not witnessed. An old card beside a coordinator that missed the change serves the former revision until the third voter returns.
- **Tests.** `test_old_disks_serve_no_removed_document` and `test_recovery_gives_the_station_the_current_library`. `test_change_without_the_store_outlasts_an_old_disk` is expected to fail.
