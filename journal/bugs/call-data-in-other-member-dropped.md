# A call's arguments, a result's text or its id were dropped if they had another name

- **Found by.** An independent tester of the prompt fixes (a model).
- **How it showed.** With status 200, a call with `parameters` had the arguments `{}` in the prompt, a result with an empty
  `content` and an `output` was empty, and results with `call_id` stood in each other's positions.
- **Cause.** Missing arguments meant none, unknown members were checked only if `content` was null, and a result without
  `tool_call_id` was matched by its position.
- **Fix.** A call without arguments is refused if another member may hold them, and so is an empty message that is not the
  assistant's and has a member such as `output`. `call_id` and `tool_use_id` are read as ids, and so is an `id` that a call has.
- **Rejected or wrong.** Refusing every unknown member beside an empty `content` would refuse a tool that printed nothing, if its
  client adds a status or a time. A result's `id` is often the message's own, so an unknown one is no error.
- **Not a bug.** Beside an empty `content`, text under a name that the list in `chat_request.cc` lacks is taken for metadata.
  [A later fix](synonym-of-data-member-dropped.md) extends the list, and puts it in the manual. Such a name is not part of OpenAI's format, and no rule tells its text from metadata.
- **Cost.** None for requests with OpenAI's names.
- **Test.** `prompt_fidelity_test.cc`, `CallDataUnderAnotherNameIsRefused` and `ResultIsMatchedByAnIdUnderAnotherName`.
