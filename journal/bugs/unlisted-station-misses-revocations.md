# `cooperative sync` succeeded while a station that had lost its name accepted revoked keys

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** A copy of the directory that lacked `south` created a station of that name. Its record either lost to the first
  one's removal, or replaced the first one's record. No command contacted or mentioned the loser again.
- **Cause.** A name has one record, `init` asks no station, and the commands went only by the records.
- **Fix.** A record inherits the creation time of the one that it replaces, so a merge can tell a concurrent station from a successor.
  The loser gets a record of its own. `key revoke` and `cooperative sync` report it, and the latter fails, until it is enrolled again or
  removed. They also report a directory without a record, and `cooperative renew` calls a station removed only if its own CA was.
- **Rejected or wrong.** A synchronization in `init` would not help a computer that reaches no station. Enrolling the loser automatically
  could bring back a station whose removal an earlier version has overwritten.
- **Cost.** The loser accepts revoked keys until the operator acts on the report. Two stations that were created in the same second of their
  clocks are told apart only while their serials are equal, or by a copy that has the loser's directory.
- **Still open.** In that case of equal creation times, no command reports the loser. No fix was tried.
  `RegistryTest.KnownIssueStationWithTheSameCreationTimeIsDisplacedWithoutARecord` is expected to fail.
- **Test.** `RegistryTest.OnlyAStationWhoseSuccessorDidNotKnowItIsDisplaced`, and `tests/test_station_names.py`.
