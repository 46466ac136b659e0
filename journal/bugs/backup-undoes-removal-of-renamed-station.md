# Files from a backup made a renamed and removed station accept member keys again

- **Found by.** A review of the registry's fixes (a model), and then reproduced.
- **How it showed.** `south` was renamed to `east`, a new station took the name `south`, and `east` was removed. Started with the files of a
  backup from before the rename, the removed station accepted member keys.
- **Cause.** A station looked only at the record with its name, which was now the successor's. If it had lost the name to
  [another copy's station](second-removal-forgets-first.md) instead of a removal, nothing revoked that name for its CA either.
- **Fix.** A station also obeys the `former-station/` record with its name and CA. A removal revokes those records for all of the station's
  names, and is delivered with them.
- **Failed attempt.** Signing the records without delivering them failed the second case, because a removed station is no longer synchronized.
- **Cost.** A station that lost its name to another copy's station cannot take that name again after a removal. Stations of 0.3.0 ignore the records.
- **Test.** `tests/cooperative/test_station_names.py`, `test_backup_does_not_undo_the_removal_of_a_renamed_station`. The second case of
  `test_first_confirmation_does_not_cover_a_second_removal` expected a request to switch the station off, and now expects that it refuses the key.
