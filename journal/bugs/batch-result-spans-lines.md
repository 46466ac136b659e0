# A batch of Messages wrote an output file that was not JSONL

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** If the model indented a call's arguments, one result took several lines, of which none could be parsed.
- **Cause.** `/v1/messages` has the arguments verbatim, and the runner copied the body into the line.
- **Fix.** The runner removes the line ends of every body. In JSON they can only be white space between values.
- **Cost.** None known.
- **Test.** `test_batch_result_with_indented_arguments_is_one_line`, and `ExpectAllResults` in `batch_runner_test.cc`.
