# In a drained station, a model change cannot be undone while a request waits

- **Found by.** An independent tester of the store (a model).
- **How it shows.** After `drain --station`, a request and `model install`, a second installation fails at its timeout. It takes effect after `resume`.
- **Cause.** A coordinator prepares one model at a time, and keeps the first until its engine runs it. That switch waits for the held request.
- **Still open.** It needs a second prepared model, or a switch that can be abandoned. Run `codedlm resume` first.
- **Test.** `test_model_change_can_be_undone_in_a_drained_station` in `tests/boards/test_maintenance_waits.py` is expected to fail.
