# Health does not report an unconfirmed store

- **Found by.** The model that made users' keys [wait for the devices](restored-backup-serves-without-devices.md), which listed it as a known issue.
- **How it showed.** While too few devices had answered after a start, users got status 503, and no health reason named that cause.
- **Cause.** Only the check of a request's key asked whether the store was confirmed.
- **Fix.** That check, the health of the status, the metrics and the peers' summary, and `/healthz` use one function. The reason is `store_unconfirmed`, and the level `paused`.
- **Cost.** None.
- **Test.** `test_restored_backup_serves_no_user_while_the_devices_are_off` in `tests/boards/test_restored_backup.py`.
