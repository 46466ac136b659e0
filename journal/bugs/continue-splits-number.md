# A continued message lost its last space in the prompt, so the client showed a split number

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** With a template that trims content, the model continued `It is 1` with `200000`, and the client, which had
  sent `It is 1 `, showed `It is 1 200000`.
- **Cause.** The prompt followed `transformers`, which strips the final white space if the template trims.
- **Fix.** The message's own final white space stays in the prompt.
- **Rejected or wrong.** Removing the space from the answer's start helps only if the model writes one.
- **Cost.** These prompts differ from those of `transformers`. Two tests that expected the stripped prompt now expect the space.
- **Test.** `prompt_fidelity_test.cc`, `ContinuedMessageKeepsItsLastSpaces`.
