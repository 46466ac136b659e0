# `ask --system=` took the question's first word as its value

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** `ask --system= Never spray now?` asked `spray now?`, as happens with an unset variable. A word `++` was
  dropped, `--system` in Latin-1 got U+FFFD, and `--temperature nan` was ignored.
- **Cause.** CLI11 reads `--name=` as `--name`, and `++` as the end of a subcommand. Only the question was checked for UTF-8, and
  JSON has no NaN.
- **Fix.** The suffix that [hides brackets from CLI11](ask-alters-question.md) also hides these two forms, for every command. The
  other values are refused.
- **Cost.** None.
- **Test.** `test_empty_value_and_parser_tokens_take_no_word_of_the_question`, `test_option_that_is_not_utf8_is_refused` and
  `test_value_that_is_no_decimal_number_is_refused`.
