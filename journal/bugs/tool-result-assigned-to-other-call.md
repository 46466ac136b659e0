# A tool result stood in the prompt where another call's result belonged

- **Found by.** An independent tester of the text path (a model).
- **How it showed.** With one assistant message for each call and the results in another order, or with only the second of two
  calls answered, the prompt was the same whichever call a result belonged to.
- **Cause.** Most templates write no ids, so the position decides. Only the results directly after a message with several calls
  were ordered, a missing result was skipped, and an unknown id was accepted. Numeric ids, and results that had only a function's
  name, were not matched at all.
- **Fix.** `tool_results.cc` matches every result to a call, puts it after that call's message, and refuses an unmatched result or
  a gap among one message's results.
- **Rejected or wrong.** A placeholder for the missing result would give the model text that nobody wrote. Writing the ids would
  change every prompt with tools, away from the trained format.
- **Cost.** Histories with an unknown `tool_call_id`, two results for one call, or such a gap get a 400. Consecutive messages with
  calls now alternate with their results, which changes those prompts.
- **Test.** `prompt_fidelity_test.cc`, `ResultsFollowTheMessageOfTheirCall`, `ResultThatWouldBeTakenForAnotherCallsIsRefused` and
  `NumericIdsOrderResults`.
