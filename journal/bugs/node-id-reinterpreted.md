# `--device 010` named device 8, and an empty id named device 0

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** `drain`, `replace` and `ask --seed` used another number than the one typed, and exited with 0.
- **Cause.** CLI11 converts integers in base 0, reads an empty value as 0, and lets a negative or oversized one wrap around or
  saturate.
- **Fix.** Every integer option takes only a decimal number that fits, and no numeric option takes an empty value.
- **Cost.** Hexadecimal values, which the manual never offered, are refused.
- **Test.** `tests/cli/test_command_line.py`, `test_leading_zero_does_not_make_a_number_octal` and
  `test_value_that_is_no_decimal_number_is_refused`.
