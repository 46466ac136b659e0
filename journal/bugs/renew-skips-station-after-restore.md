# `cooperative renew` omitted a station that a restored directory lacked

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** It exited with 0 and did not name the station, whose certificates would have expired.
- **Cause.** It listed the directories, not the registry.
- **Fix.** Such a station's coordinators count as not renewed. The sync asks for a later backup, where it used to suggest `codedlm
  init`, which would replace the station's CA.
- **Cost.** None.
- **Test.** `tests/cooperative/test_member_keys.py`, `test_renewal_fails_for_a_station_whose_directory_is_missing`.
