# `ask` changed a question that starts and ends with a bracket

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** "[Field 12] ... 2,5 ha? [urgent]" reached the model without its outer brackets, and with a space for each
  comma.
- **Cause.** CLI11 2.1.2 (`Option::_add_result`) reads such an argument of a multi-value option as a list. `key revoke`, `request
  cancel` and the other lists had the same fault.
- **Fix.** `literal_arguments.cc` appends a NUL byte, which no argument can contain, to an argument that ends in a bracket, and
  every option removes it again.
- **Rejected or wrong.** `allow_extra_args(false)` turns the splitting off, but a positional option then takes one word only.
  `allow_extras` would put a mistyped option into the question.
- **Cost.** None.
- **Test.** `tests/cli/test_command_line.py`, `test_brackets_and_commas_reach_the_model` and
  `test_name_in_brackets_revokes_no_other_key`.
