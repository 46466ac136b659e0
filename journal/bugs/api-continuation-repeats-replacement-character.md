# A continuation through the API repeated the U+FFFD of a truncated character

- **Found by.** An independent reviewer of the known bugs (a model).
- **How it showed.** `max_tokens` ended a Chinese answer inside a character. When that text was sent back with
  `continue_final_message`, as Open WebUI's Continue does, all 12 of SmolLM2's next tokens were U+FFFD.
- **Cause.** [The earlier fix](continue-breaks-character.md) removed the final U+FFFD only in the chat page.
- **Fix.** The request parser omits one final U+FFFD of a continued message's `content` from the prompt.
- **Rejected or wrong.** Omitting every U+FFFD would also change text that was not truncated. One that a client has kept in the middle
  of its message did not disturb the second continuation of that answer. A text `prompt` stays exact, because nothing marks it as an answer.
- **Cost.** A client that appends the continuation to its own copy still shows the one U+FFFD. A U+FFFD that the model did generate
  last is omitted too.
- **Test.** `prompt_fidelity_test.cc`, `ContinuedMessageOmitsItsTruncatedCharacter`.
- **The same mistake elsewhere.** An independent tester of the fix (a model) noted that the reasoning of a message without `content` kept
  its U+FFFD. It is now omitted too, as `ContinuedReasoningIsWhatTheModelWrote` shows.
