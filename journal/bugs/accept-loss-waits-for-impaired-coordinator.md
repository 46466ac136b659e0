# `store accept-loss` waited for five minutes and failed if a coordinator was impaired or lacked the model

- **Found by.** A developer of the boards' software (a model), in a search for waits that [require `ready`](board-tests-wait-for-cpu-time.md). An earlier
  tester had seen the wait with `other_model`.
- **How it showed.** The command said that the store had not started, although it ran.
- **Cause.** It took only `ready` and `paused` for states with the store.
- **Fix.** It waits until no coordinator is `recovering`, which is the only state of a running coordinator without the store.
- **Cost.** None.
- **Test.** `tests/store/test_accept_loss_wait.py`.
