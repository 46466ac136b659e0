# `station update --all-at-once` with another `data_directory` started the station with an empty store

**Found by** an independent tester of the operator's tools (a model), after a reading of the code had suggested it.

**How it showed.** After a move of both roles' directories the command exited 0, an acknowledged request was 404, and a user's key 401.

**Cause.** Nothing moves the data, and no check looked at the path.

**Fix.** The command refuses another `data_directory` for the coordinators with `--all-at-once`. In a rolling update each coordinator
copies the store from the others.

**Cost.** A station with one coordinator cannot move that directory by an update. A rolling move leaves the former directory in place,
and does not copy the text bundles of former models.

**Test.** `UpdateCheckTest.CoordinatorsDoNotChangeTheirDataDirectoryTogether`.
