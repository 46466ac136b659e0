# A recovery with spares of version 0.2.0 reported a stopped store as running

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** With two broken coordinators, the first `board approve` printed "The store runs again" instead of asking for the second.
- **Cause.** The command took every state but `recovering` for a running store. Version 0.2.0 reports `other_model` for a coordinator that lacks both the model and the store.
- **Fix.** The command also calls a route that reads the store.
- **Cost.** One more request.
- **Test.** `tests/boards/test_recovery_report.py`, which mocks that status. The tester's script showed the bug and the fix with the released program.
