# Members of a message were dropped without an error

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** `/v1/responses` answered a message with `attachments`, `images`, `parts` or `tool_calls` as if it had none. Chats ignored every member outside three lists of suspicious names, and parts, calls, tools and formats ignored all unknown members.
- **Cause.** Each parser copied the members that it knew. Earlier fixes had added names to the lists of those that may hold text.
- **Fix.** Every object of a request passes `SourceValue::CheckMembers`: a member is read, is on a list of records that SDKs add, is empty, or gets a 400 with its name. The lists of suspicious names are deleted. Batch lines and upload forms follow the same rule.
- **Cost.** A client that keeps its own data in messages gets a 400 until it moves that data into `metadata`.
- **Test.** `ApiDialectTest.UnknownMemberOfAnyObjectIsInThePromptOrRefusedByName` adds a member to every object of a body in each API. `test_member_of_an_sdk_object_reaches_the_prompt_or_is_refused_by_name` does so for the members of the SDKs' types.
