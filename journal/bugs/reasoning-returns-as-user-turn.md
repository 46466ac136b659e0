# The model's reasoning returned to it as the user's words

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** Pydantic AI sent a thinking block of `/v1/messages` back as text, so the next prompt had the model's draft dose as a message of the user.
- **Cause.** The block's `signature` was empty, which that client takes for a block of another provider.
- **Fix.** The signature is a constant. A stream has it in `content_block_start`; a `signature_delta` would have changed the event ids of stored answers.
- **Cost.** None known.
- **Test.** `test_pydantic_ai_returns_the_reasoning_in_the_turn_of_the_assistant`.
