# A re-signed removal never reached the removed station

- **Found by.** An independent tester of the registry's fixes (a model).
- **How it showed.** A stale copy reactivated a station that 0.3.0 had removed, and no later command noticed.
- **Cause.** That of [renamed-station-misses-removal](renamed-station-misses-removal.md).
- **Fix.** The same. The stale copy now also signs the removal again when the station's reply shows it.
- **Cost.** None.
- **Test.** `tests/cooperative/test_member_keys.py`, `test_renamed_station_gets_its_second_removal`, and
  `RegistryTest.ARemovalThatLosesIsRememberedOnlyForItsCa`.
