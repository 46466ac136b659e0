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
- **Second fix.** Two stations from the same second were told apart only while their serials were equal. A record now also inherits a hash of
  the first CA that had the name. Earlier versions ignore that field.
- **Cost.** The loser accepts revoked keys until the operator acts on the report. A station's record has 9 more bytes. A record that 0.3.0 or
  earlier has signed lacks the hash, as do its successors, so only their times and serials tell them apart.
- **Still open** for such records, which have no other evidence of their origin. `RegistryTest.KnownIssueSameCreationTimeHidesAStationOfVersion030` is expected to fail.
- **Test.** `RegistryTest.OnlyAStationWhoseSuccessorDidNotKnowItIsDisplaced`, `RegistryTest.StationWithTheSameCreationTimeIsDisplaced`, and
  `tests/cooperative/test_station_names.py`.

Closed in 0.5.0 ([member-revocations](../member-revocations.md)): any station that loses its name to another CA is recorded, without a comparison of times. `RegistryTest.StationOfVersion030WithTheSameCreationTimeIsDisplaced` passes.
