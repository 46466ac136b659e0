# The Anthropic SDK's tool runner could not make its first call

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** At its defaults, `tool_runner` failed with "'thread' is not a parameter of this route".
- **Cause.** The runner asks for a stored thread, and continues without one only after an error whose `details.error_code` is `thread_unsupported_request`.
- **Fix.** The 400 for `thread` has that code. Ignoring the parameter would be wrong, because the next call would have only the new messages.
- **Cost.** None known.
- **Test.** `test_tool_runner_of_the_anthropic_sdk`.
