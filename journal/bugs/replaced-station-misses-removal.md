# An unconfirmed removal was neither delivered nor reported after the station's directory was renamed

- **Found by.** An independent tester of the fixes to the registry and to upgrades (a model).
- **How it showed.** `south` was off during its removal, and its directory became `south-old` to make room for a new `south`. Once it ran
  again, `cooperative sync` succeeded while it accepted a revoked key. The rename alone had the same effect.
- **Cause.** A removal went only to the directory with its record's name, and the successor replaces that record. The search for unlisted
  directories accepted any that matched a former station, removed or not.
- **Fix.** The first attempt saves the signed removal in the station's directory, because a station obeys only that record. Commands send it
  to each directory of a removed station until it is confirmed. Without that file they report the station, and ask to switch it off.
- **Cost.** One more file, `removal-record`. A renamed copy from before the removal is reported until it is moved out of `stations`.
- **Tests.** `test_removal_reaches_a_station_whose_directory_was_renamed` and `test_removed_station_without_a_saved_removal_is_reported`.
