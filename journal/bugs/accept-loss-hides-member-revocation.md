# The advice of `store accept-loss` missed the revocations of member keys

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** The command said to check `key list`, which showed a member key as revoked while the restored station accepted it.
- **Cause.** That list is from the operator's registry, and the advice did not name the command that sends it.
- **Fix.** The advice names `cooperative sync`.
- **Cost.** None.
- **Test.** `test_command_ends_once_no_coordinator_can_recover` in `tests/store/test_accept_loss_wait.py`.
