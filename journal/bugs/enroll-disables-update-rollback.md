# After `codedlm enroll`, a failed `station update` rolled back to the same faulty configuration

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The operator edited `station.toml`, ran `enroll` for the manual hosts, and then updated the boards. The edit stopped
the devices, the rollback installed it again, and the station stayed paused. The checks for a change of n, k or f were skipped too.

**Cause.** The command read the former state from `coordinator-0/`, which `enroll` had overwritten.

**Fix.** If no coordinator's board has the files of that directory, the command takes the former `station.toml` from a coordinator, as
for a [restored backup](stale-directory-restores-api-key.md).

**Still open.** If no coordinator answers, the update needs `--new-api-key --all-at-once`, and its rollback installs the enrolled edit again. The former
file is then only on the coordinators' boards, whose reports have only its digest, so the command cannot restore it. A copy that `enroll` keeps could be outdated,
and a refusal would block the repair of coordinators that cannot start. Adding the file to the boards' reports was not tried.
`test_rollback_undoes_an_enrolled_edit_if_no_coordinator_answers` is expected to fail. Coordinators that answer but do not report the file
[stop the update](enroll-hides-move-on-former-version.md).

**Test.** `test_update_compares_station_toml_with_the_boards` in `tests/boards/test_update_record.py`.

**Closed in 0.5.0.** A rollback restores the station's [spec](../station-spec.md), which without the store comes from the boards. Test: `test_enrolled_edit_is_rolled_back_or_applied_without_the_store`.
