# `store accept-loss` failed although all voters ran

- **Found by.** One run of `test_write_that_only_the_broken_coordinators_had_is_reported` on an overloaded host.
- **How it showed.** The command read the loss, and its acceptance then got "only 2 of 3 voting coordinators are in contact".
- **Cause.** A voter counts as absent after 450 ms without a message, and the command sent each call once.
- **Fix.** It repeats both calls for 15 s while they get 503. The repeated acceptance names the same loss.
- **Rejected.** A longer contact timeout. It must stay below etcd's election timeout.
- **Cost.** With a voter that is off, the error comes 15 s later.
- **Test.** `tests/store/test_accept_loss_wait.py`.
