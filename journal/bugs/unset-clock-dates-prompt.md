# A template told the model that the year was 1970

An independent tester of boards (a model) suspected it from the code.

## Cause

`strftime_now` formatted the coordinator's clock, which a board without a battery or a time server never sets.

## Fix

A clock before 2026 counts as unset, and a chat whose template writes the date then gets a 400 that says so.

## Cost

Such a station answers those chats only after its clock is set, or with `date_string` for Llama 3.2. A clock that is wrong but later than 2025 cannot be recognized.

## Test

`test_clock_that_was_never_set_gives_no_date` in `tests/text/test_template_semantics.py`.
