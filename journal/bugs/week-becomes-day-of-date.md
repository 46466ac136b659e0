# "June 2025, 3rd week" was delivered as the date 2025-06-03

It was a tester's lead (a model), which the fixer of the masks (a model) reproduced with a scripted model.

**Cause.** The comparison of two spellings ignored units and weekdays everywhere.

**Fix.** A unit is ignored only beside a single number. In a date, a weekday is ignored only before the first number.

**Cost.** `"June 3, 2025, Tuesday"` is now an invalid answer.

**Test.** `OrdinalOfAWeekOrAWeekdayIsNotADayOfTheMonth` in `src/model/sampling/model_value_test.cc`.
