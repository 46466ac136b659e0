# After two stations of one name were removed, a backup made the first a member again

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** In a backup with the first station's directory, `enroll` exited with 0 after a sync. That station was then a peer,
  and accepted member keys.
- **Cause.** A name has one record, so the second removal replaced the first, and a removal with another CA left the name free.
- **Fix.** Each removal also gets a record under the name and the CA, which no later station replaces. A removal of an earlier version gets
  one at the next synchronization, or before a new station takes the name.
- **Cost.** One more record for each removal. Earlier versions only store it. A removal that an earlier version has already replaced
  everywhere cannot be recovered.
- **Test.** `tests/cooperative/test_station_names.py`, `test_backup_cannot_enroll_the_first_of_two_removed_stations`.
