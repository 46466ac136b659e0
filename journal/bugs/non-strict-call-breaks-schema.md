# A call that broke its function's schema was delivered

- **Found by.** A reader of the manual (a model), at 0813c3b3.
- **How it showed.** With `tool_choice: "auto"` and no `strict`, `{"dose": 50}` was a valid call of a function whose `dose` has the maximum 10, although P1 says that an answer which does not fit its schema is an error.
- **Cause.** The default of `strict` was OpenAI's, where it means that no mask applies.
- **Fix.** A call is validated unless its function has `"strict": false`.
- **Cost.** A framework that returns invalid arguments to the model now gets a 422, and a function whose schema cannot be enforced gets a 400, until it sets `"strict": false`. The schemas are stored with the request.
- **Rejected.** Skipping the validation of a schema that cannot be enforced. That would have kept the bug for those schemas, without a message.
- **Test.** `StructuredOutputTest.OptionalCallNeedsItsSchemaUnlessStrictIsFalse`.
