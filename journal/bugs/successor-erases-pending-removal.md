# `init` of a successor erased a pending removal from version 0.3.0

- **Found by.** A review of the registry's fixes (a model), and then reproduced.
- **How it showed.** Version 0.3.0 removed `south` while that was off. After the upgrade, its directory became `south-old`, and `init` created a new
  `south`. Every sync then asked to switch the former station off, which accepted member keys although it was reachable.
- **Cause.** Only a synchronization [saved the removal](replaced-station-misses-removal.md) in the station's directory, and the successor's
  record had replaced it by then.
- **Fix.** `init` and `enroll` save the removals before they sign a station's record.
- **Cost.** None. A directory that is outside `stations` at that time gets no record, and is reported when it returns.
- **Test.** `tests/cooperative/test_station_names.py`, `test_successor_keeps_a_pending_removal_of_an_earlier_version`.
