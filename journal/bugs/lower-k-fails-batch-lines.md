# A batch line fails while a lower k shortens the request limit (open)

- **Found by.** An independent tester (a model), by reading. A test in virtual time showed it.
- **How it shows.** A line that exceeds the lowered limit gets `context_length_exceeded` in the error file, although it would fit once the devices have returned.
- **Cause.** The runner takes every 400 for final, and the API gives this one both for the model's context and for the present memory.
- **Why it is open.** A lower k lasts until boards return or are replaced, and a batch never expires. A line that waited would withhold all results of its batch for that long.
- **Wrong guess.** That a 404 is final too. The runner repeats the line, as `LineIsRepeatedAfterA404` shows.
- **Test.** `BatchRunnerTest.KnownIssueLineFailsWhileALowerKShortensTheRequestLimit`.
