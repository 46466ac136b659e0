# `key revoke` confirmed a revocation that a rollback could lose

- **Found by.** An independent tester of the core (a model).
- **How it showed.** With one coordinator and all devices down, the command exited with 0. After a second coordinator's rollback,
  the key worked.
- **Cause.** The first attempt committed the record but could not protect it. The next one found it in the mirror, and replied at
  once.
- **Fix.** A reply that confirms records first protects the mirror's revision. The other writes already did so when they were
  repeated.
- **Rejected or wrong.** Protecting before every reply would fail the first exchange of summaries, so the revocation would not
  even reach such a station.
- **Cost.** A station that cannot protect a write is reported as pending, although it obeys the revocation.
- **Test.** `tests/cooperative/test_member_keys.py`, `test_revocation_is_confirmed_only_once_it_is_protected`.
