# One photo in Open WebUI failed every later question of its chat

- **Found by.** An independent tester of the clients (a model).
- **Symptom.** Open WebUI sent the image again with each later question, and each got a 400.
- **Cause.** `/v1/models` did not declare `vision: false`.
- **Fix.** It does now. Open WebUI 0.12.4 then refuses the upload with a message, and the chat goes on.
- **Cost.** None.
- **Test.** `test_model_with_a_tool_format_leaves_the_built_in_tools_to_open_webui` checks the capabilities.
