# After `enroll` of a renamed station, coordinators of 0.3.0 got no update

- **Found by.** An independent tester of the boards (a model).
- **How it showed.** `station update` asked for `codedlm upgrade` first. No release had this bug.
- **Cause.** `enroll` added `station-name`, so no board had the enrolled files, and the update needed `/v1/boards/spec`, which 0.3.0 lacks.
- **Fix.** A board that lacks only that file has the enrolled `station.toml`.
- **Cost.** Boards of 0.3.0 that already have a `station-name` need the upgrade before the update of a second enrolled rename.
- **Test.** `test_rename_needs_no_spec_from_the_coordinators` in `tests/boards/test_update_after_enroll.py`.
