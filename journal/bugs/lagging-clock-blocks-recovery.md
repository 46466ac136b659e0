# A lagging clock made a second recovery from two broken coordinators fail

- **Found by.** An independent tester of the boards' environment (a model).
- **How it showed.** The new board got a lower generation than the broken one, and counted as replaced.
- **Cause.** Without the store, the generation was the Unix time of the operator's computer.
- **Fix.** It also exceeds the last one that this directory has issued, which `authority/` now records, and the last one in the remaining coordinator's mirror.
- **Cost.** Neither source has it if the directory is an older copy and that coordinator has restarted. The clock must then be right.
- **Test.** `test_recovery_with_a_lagging_clock_issues_a_higher_generation` in `tests/boards/test_maintenance_waits.py`.
