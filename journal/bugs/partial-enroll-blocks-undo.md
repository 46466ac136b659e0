# `enroll` refused to undo an edit that only one coordinator had

- **Found by.** An independent tester of the boards (a model).
- **How it showed.** After `enroll --coordinator 2` with a mistyped host and a correction of `station.toml`, `enroll` reported an outdated copy. No release had this bug.
- **Cause.** The first command changed the registry, but the check compared it only with the directory of coordinator 0.
- **Fix.** The check accepts registered addresses that the directory of any coordinator has.
- **Cost.** None measured.
- **Test.** `test_enroll_undoes_an_edit_that_only_one_coordinator_has` in `tests/cooperative/test_cooperative_restarts.py`.
