# `max_tokens` turned 125 into the valid value 12

- **Found by.** An independent tester of the clients (a model).
- **Symptom.** With a number as the schema's root, Anthropic's `messages.parse` and OpenAI's `responses.parse` returned 12. They ignore the finish reason.
- **Cause.** The parser removes the wrapper of `{"answer": 12`, and the content of a truncated answer was not checked. The [fix for stop strings](stop-string-cuts-number.md) missed this case.
- **Fix.** A truncated answer whose content is a number without a closed wrapper is invalid.
- **Cost.** A complete number that the limit directly follows gets a 422 too. Audits and receipts repeat finish reasons, so the rule needs a text bundle of version 4, and a model of an earlier release must be imported again.
- **Test.** `AnswerTagsTest.MaxTokensDoesNotShortenANumber`.
