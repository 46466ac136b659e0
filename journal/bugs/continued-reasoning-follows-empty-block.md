# Continue put an empty, closed block of reasoning before the reasoning that was cut off

- **Found by.** An independent tester of the prompt fixes (a model).
- **How it showed.** With Qwen3's template, the model had written `<think>\nHalf`, and was asked to continue
  `<think>\n\n</think>\n\n<think>\nHalf`. With DeepSeek-R1's, a continued answer had its reasoning without the tags.
- **Cause.** A template writes a message as a finished turn, so it closes the reasoning or removes it.
- **Fix.** A continued message that starts with `<think>`, or whose reasoning the template would omit, is written after the
  template's start of a reply. If that start already opens the reasoning, the tag is written once.
- **Rejected or wrong.** The chat page cannot avoid it by sending `reasoning_content`: the template then closes the block, and the
  model answers from half of its reasoning.
- **Not a bug.** The template still writes a message that has a `name`, that is the chat's only one, or whose request switches
  reasoning off, as it does in `transformers`. Reasoning that arrives without its tags gets Qwen3's and DeepSeek-R1's newlines around them.
- **Cost.** These prompts differ from those of `transformers`.
- **Test.** `prompt_fidelity_test.cc`, `ContinuedReasoningIsWhatTheModelWrote`.
