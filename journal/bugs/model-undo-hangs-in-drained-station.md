# In a drained station, a model change cannot be undone while a request waits

- **Found by.** An independent tester of the store (a model).
- **How it showed.** After `drain --station`, a request and `model install`, a second installation failed at its timeout. It took effect after `resume`.
- **Cause.** A coordinator prepares one model at a time, and kept the first until its engine ran it. That switch waits for the held request.
- **Fix.** While a drain holds that switch, the coordinators copy and check the next model. The command succeeds once they have it, and says what follows `resume`.
  The next model becomes the station's only after the first switch.
- **Rejected.** Abandoning the first switch would spare it, but a drained station acknowledges requests for that model at any moment, and no transaction can require
  that there is none. Such a request would find no engine, and be refused.
- **Open.** After `resume`, the coordinators check the undone model again, and the station passes through it. Requests get that model until then, as the command says.
  `test_undone_model_change_of_a_drained_station_never_serves` is expected to fail.
- **Test.** `test_model_change_can_be_undone_in_a_drained_station` in `tests/boards/test_maintenance_waits.py` checks the tokens of one held request for each model.
