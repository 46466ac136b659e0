# The chat page's continuation turned a draft into the answer

- **Found by.** An independent tester of the fixes (a model), before the release of 0.6.0.
- **How it showed.** An answer of a model with `[THINK]` tags was cut in its reasoning. The page continued it, and the rest of the draft arrived as content.
- **Cause.** The page opens continued reasoning with `<think>`, and the station looked for the model's own tag.
- **Fix.** The station replaces an open `<think>` at the start of a continued message with the model's tag.
- **Cost.** None known.
- **Test.** `AnswerTagsTest.ReasoningIsContinuedWithTheModelsOwnTag`.
