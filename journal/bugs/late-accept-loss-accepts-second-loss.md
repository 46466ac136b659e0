# A late `store accept-loss` accepted a loss that the operator had not seen

- **Found by.** A reading of the code and the manual (by a model).
- **How it showed.** A call that was delayed beyond its command's timeout would accept whatever loss the store then had.
- **Cause.** The call named no revision, because the store has none to read at that time.
- **Fix.** The command reads a number that derives from the kept and the lost marker and the epoch, and sends it as `X-Expected-Revision`. A call without it is
  refused once its client has closed the connection.
- **Cost.** One more call.
- **Test.** `test_only_the_directory_accepts_a_loss_and_a_lost_key_change_is_restored` in `tests/boards/test_administrator_key.py`.
