# A message whose text was not in `content` reached the model empty

- **Found by.** An independent tester of the text path (a model).
- **How it showed.** A user message with `parts`, or with a misspelled `content`, got status 200 and an answer to an empty
  question. A schema under `json_schema` was ignored if the type was `json_object`.
- **Cause.** `ParseMessage` ignored unknown members and read a missing `content` as empty.
- **Fix.** A message without text is refused if it has a member that may hold that text, and the known names of attachments and of
  camel-case calls are refused always. `json_object` enforces a schema in either place; a schema with the type `text`, or in both
  places, is refused.
- **Rejected or wrong.** Refusing every unknown member would break clients that send a response's message back with its metadata.
- **Not a bug.** An unknown member beside a text, a call or reasoning is taken for metadata, as
  [parameters.md](../../docs/reference/parameters.md#prompt-and-length) specifies. Everything that OpenAI's format defines as the message reaches the model.
- **Cost.** None for valid requests.
- **Test.** `prompt_fidelity_test.cc`, `TextOutsideTheContentIsRefused` and `NoSchemaIsIgnored`.
