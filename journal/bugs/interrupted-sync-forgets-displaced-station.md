# An interrupted synchronization erased the last record of a station that had lost its name

- **Found by.** An independent tester of the fixes to the registry and to upgrades (a model).
- **How it showed.** A restored backup created a second `south`, and its first `cooperative sync` was interrupted. Later commands
  reported success while the first `south` accepted a revoked key.
- **Cause.** The command sent its record to each station before it had saved [the loser](unlisted-station-misses-revocations.md)
  from their replies, and stations keep no loser.
- **Fix.** A station whose reply shows such a loser gets no records until the next round, after the save.
- **Cost.** One more round in that case. The command of 0.3.0 still erases the record, so the guide tells operators to upgrade
  their computers.
- **Test.** `test_displaced_station_is_reported_after_a_sync_that_could_not_save`.
