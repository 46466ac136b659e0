# In a drained station, a model change cannot be undone while a request waits

- **Found by.** An independent tester of the store (a model).
- **How it showed.** After `drain --station`, a request and `model install`, a second installation failed at its timeout. It took effect after `resume`.
- **Cause.** A coordinator prepares one model at a time, and kept the first until its engine ran it. That switch waits for the held request.
- **First fix.** While a drain holds that switch, the coordinators copy and check the next model. The station still passed through the undone model after `resume`, and new requests got it meanwhile.
  A drained station acknowledges requests for that model at any moment, and no transaction can require that there is none. Such a request would find no engine after an abandoned switch.
- **Second fix.** The station abandons the switch in two writes. The first sets `is_abandoning_switch`, which makes submissions wait, and each submission is conditional on that record.
  The count of the model's requests is then final. The second write clears the flag, and makes the next model the station's if the count is 0. The command waits for that write.
  If the station has acknowledged a request for the undone model, it must run that model. It then finishes the first switch, as the command says.
- **Rejected.** If the second write also needed every coordinator's copy, a coordinator that does not hear the others' progress would clear the flag again and again.
- **Cost.** Submissions wait for up to 0.1 s and one write. The maintenance record has a new field, which 0.5.0 ignores. A coordinator of 0.5.0 prepares no model while its switch is held, so nothing is abandoned beside it.
- **Tests.** `test_undone_model_change_of_a_drained_station_never_serves` and `test_model_change_can_be_undone_in_a_drained_station` in `tests/boards/test_maintenance_waits.py`.
  The second checks the tokens of one held request for each model. `MaintenanceTest.NoSubmissionIsCommittedWhileASwitchIsAbandoned` checks the flag.
