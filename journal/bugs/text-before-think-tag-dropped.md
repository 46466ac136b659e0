# Text before `</think>` in a message, and a boolean result, did not reach the model

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** With DeepSeek-R1's template, a continued message lost everything before its `</think>`, and so did a message
  with a call. A tool's `"result": false` was dropped with any template. Each request got status 200.
- **Cause.** The check for omitted parts put its marker only after a text, so it could not see that a template drops the start.
  Every boolean member counted as metadata.
- **Fix.** A second marker stands before the tag. If it is missing, that text is treated as the message's reasoning. A boolean
  under a name such as `result` gets a 400, and so does data beside blank content or empty arguments.
- **Rejected or wrong.** A marker before every text was not built: templates test how a text starts, so it would change what they
  write.
- **Cost.** Those chats get another prompt, or a 400.
- **Test.** `PromptFidelityTest.ReasoningInsideTheContentReachesThePrompt`, `TextOutsideTheContentIsRefused` and
  `CallDataUnderAnotherNameIsRefused`.
