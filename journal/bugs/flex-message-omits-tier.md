# A flex answer of `/v1/messages` did not name its tier

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** The request ran in the background, and its answer had no `service_tier`.
- **Cause.** Only the formatters of OpenAI's two APIs wrote that member.
- **Fix.** A message has it too, at the top level. The SDK's type for `usage.service_tier` does not allow `flex`.
- **Cost.** None.
- **Test.** `test_anthropic_sdk`.
