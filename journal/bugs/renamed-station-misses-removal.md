# The removal of a renamed station was confirmed but never sent

- **Found by.** An independent tester of the registry's fixes (a model).
- **How it showed.** `cooperative remove` exited with 0, and the station went on accepting revoked keys.
- **Cause.** To spare re-signed removals a second delivery, the marker of a confirmed removal was compared by its CA alone. A
  rename keeps both the marker and the CA.
- **Fix.** The whole record is compared again.
- **Cost.** None.
- **Test.** `tests/cooperative/test_member_keys.py`, `test_renamed_station_gets_its_second_removal`.
