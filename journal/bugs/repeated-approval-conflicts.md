# A repeated approval or reinstatement got 409 although the first one had succeeded

- **Found by.** An independent tester of the boards' fixes (a model).
- **How it showed.** A repetition of the station page's request got "device 0 has changed", and one that overlapped the first got "generation 2 already belongs to
  another board". A repeated reinstatement got "device 1 is not excluded".
- **Cause.** `expected_generation` was compared with the slot that the first request had changed. An overlapping request planned a record with another time and
  certificate. A reinstatement did not look for an earlier one.
- **Fix.** A repetition is exempt from that comparison. After a conflict, the request is planned again, and succeeds only if that yields stored records, so it never
  displaces another board. A reinstatement returns the slot's latest record if that is a reinstatement with the same reason, and the device is not excluded.
- **Cost.** `board reinstate` exits 0 when it is run again with the same reason.
- **Limit.** A second run of `board approve` still says "no pending board", because the command chooses from that list. `board history` shows the approval.
- **Tests.** `test_repetition_succeeds_in_flight_and_with_an_expected_generation` and `test_repeated_reinstatement_returns_the_first_one`.
