# A reasoning that ended in a truncated character was closed instead of continued

- **Found by.** An independent tester of the prompt fixes (a model).
- **How it showed.** A continued message had empty `content`, and `reasoning_content` that ended with U+FFFD. The prompt [omitted that character](api-continuation-repeats-replacement-character.md)
  but ended with `</think>`, so the model never generated it, as the manual promises.
- **Cause.** Templates write `reasoning_content` as a finished block.
- **Fix.** Such a reasoning is certainly unfinished, so it moves into `content` after `<think>`, as the chat page sends it.
- **Rejected.** Leaving every reasoning without content open. A client that supplies a finished reasoning sends the same message, and `transformers` closes it too.
- **Cost.** If the message has a `name`, or thinking is off, some templates write an empty block before the open one. An independent tester of this fix (a model) saw that with those of GLM and SmolLM3.
- **Test.** `PromptFidelityTest.ContinuedReasoningIsWhatTheModelWrote` expected the closed block. It now expects the open one, and the closed one without U+FFFD.
