# The station switched Open WebUI's built-in tools back on

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** With the manual's settings and a model that has a format for tools, each chat still had all 36 tools in its prompt.
- **Cause.** `/v1/models` sent `builtin_tools: true`, which Open WebUI merges over its operator's default.
- **Fix.** The member is sent only if it is false.
- **Cost.** None known.
- **Test.** `test_model_with_a_tool_format_leaves_the_built_in_tools_to_open_webui`.
