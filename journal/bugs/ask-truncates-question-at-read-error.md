# `ask` sent half of a question after a read error

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** Standard input was a pipe with `O_NONBLOCK`, and "Apply 250 kg?" arrived in two writes. The model got "Apply 2", and `ask` exited with 0.
- **Cause.** `std::cin` reports a failed read as the end of the input. `model tokenize` had the same mistake. `reference` polls, and did not.
- **Fix.** Both commands test the error flag of standard input, and `ask` does so before it sends anything.
- **Cost.** With such a pipe, they fail instead of waiting.
- **Test.** `tests/cli/test_command_line.py`, `test_command_fails_if_it_cannot_read_its_whole_input`.
