# `model install` reports socket timeouts while the store cannot confirm a write (open)

- **Found by.** A developer (a model), while testing the operator's commands.
- **How it showed.** With k = 1, one coordinator and one of two devices were down. The command retried for 10 minutes, until it was interrupted, and `installation_count` reached 57.
- **Wrong guess.** That it has no bound. It fails after `--timeout-seconds`, which is 20 minutes by default: with 5 s, it exited after 10 s.
- **What remains.** It prints only `no coordinator is available`, with a socket timeout for each running coordinator. `status` names the cause: "with a coordinator down, 2 devices must confirm a request, but 1 can".
  The write is applied nevertheless, so after the failure `next_model_digest` names the model, and the coordinators wait for its upload.
- **Cause.** The coordinators send no reply to the unconfirmed write before the client's timeout. Each poll of `ModelInstaller` then sends a new command with a new revision, which increments `installation_count` again.
- **Why it is open.** No fix was tried.
- **Test.** `test_model_install_names_the_missing_confirmation` in `tests/store/test_outage_messages.py` is expected to fail.
