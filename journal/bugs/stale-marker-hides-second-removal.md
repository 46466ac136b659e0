# The confirmation of a station's first removal hid its second removal

- **Found by.** An independent tester of late fixes (a model). Its notes and script were lost, and only the bug's name remained. The trigger
  below is a reconstruction from the code, and may differ from the tester's.
- **How it showed.** `east` confirmed its removal, and was enrolled again as `south`. Its directory was moved away, `south` was removed, and the
  directory returned as `south-old`. `cooperative sync` then succeeded while the station accepted member keys.
- **Cause.** For a directory without its record's name, [an earlier fix](replaced-station-misses-removal.md) compared `removal-confirmed` only
  with `removal-record`. Both were from the first removal.
- **Fix.** One path serves every directory. It sends all removals with the station's CA, from the registry and from `removal-record`. The marker
  must contain each of them, and each name if there are several, because a successor can replace a removal before it is saved.
- **Cost.** A station that was removed under two names must confirm once more. `removal-record`, which no release writes, has base64 lines.
- **Test.** `tests/cooperative/test_station_names.py`, `test_first_confirmation_does_not_cover_a_second_removal`.
