# A batch line failed while a lower k shortened the request limit

- **Found by.** An independent tester (a model), by reading. A test in virtual time showed it.
- **How it showed.** A line that exceeded the lowered limit got `context_length_exceeded` in the error file, although it would fit once the devices had returned.
- **Cause.** The runner takes every 400 for final, and the API gave this one both for the model's context and for the present memory.
- **Fix.** The API gives the runner a code of its own for a line that fits the configured k. The runner skips that line, and reads the input again at least 10 s later, once the other lines have results.
- **Cost.** A lower k lasts until boards return or are replaced, and the batch stays `in_progress` for that long. Its user gets the other results earlier only by cancelling it. Each pass parses the input and tokenizes the skipped lines again.
- **Not chosen.** Treating it as any other 503. Such a line returns to the front and delays the whole batch by 2 s each time, and 192 of them would stop it.
- **Wrong guess.** That a 404 is final too. The runner repeats the line, as `LineIsRepeatedAfterA404` shows.
- **Test.** `BatchRunnerTest.LineWaitsWhileALowerKShortensTheRequestLimit` and `test_lower_k_acknowledges_only_requests_that_its_cache_holds`.
