# A backup undid a removal after a new station had taken the name

- **Found by.** An independent tester of the registry's fixes (a model).
- **How it showed.** Its sync gave the removed station the successor's record, and its `enroll` made the removed station a peer
  again.
- **Cause.** The commands matched a directory to a record by name alone, and `enroll` replaced an active record that had another
  CA.
- **Fix.** A directory stands for a record only if it has its CA. `init` and `enroll` refuse the name of another active station.
- **Cost.** To create a station again under its name, the former one must first be removed.
- **Test.** `tests/cooperative/test_member_keys.py`, `test_directory_of_a_removed_station_does_not_stand_for_its_successor`.
