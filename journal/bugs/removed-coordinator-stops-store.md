# Deleting the third coordinator from `station.toml` left the store dependent on a board that the station no longer listed

**Found by** an independent tester of the boards (a model).

**How it showed.** The update exited 0. Switching the unlisted board off stopped the store, and switching it on again did not bring it
back.

**Cause.** With two coordinators, coordinator 0 takes itself for the only voter, while etcd keeps three members. The checks compared
only the common prefix of the two lists.

**Fix.** `station update`, `enroll` and `replace` refuse a change of the number of voters, in both directions.

**Cost.** Such a change needs a new station, even before the nodes of a manual installation have first run.

**Test.** `UpdateCheckTest.NumberOfVotersIsFixed`, and `test_update_compares_station_toml_with_the_boards` in
`tests/boards/test_update_record.py`.
