# LangChain could not parse a streamed Response

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** `with_structured_output` failed with `use_responses_api=True` and streaming, although the answer was valid.
- **Cause.** LangChain parses a streamed answer only if the response's `text.format` names a schema, and responses had no `text`.
- **Fix.** They have it.
- **Cost.** Each response has one more member.
- **Test.** `test_openai_sdk`.
