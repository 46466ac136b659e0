# Only some coordinators accepted a continuation from a smaller station

- **Found by.** An independent tester of the fleet (a model).
- **How it showed.** Coordinators 1 and 2 answered 403 to a continuation from a station with one coordinator.
- **Cause.** They looked for its CA among their links, which exist only between equal ids.
- **Fix.** They keep the CA of every listed station.
- **Cost.** None.
- **Test.** `test_every_coordinator_continues_an_answer_of_a_smaller_station`.
