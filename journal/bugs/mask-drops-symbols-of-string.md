# For a string, the model's unquoted `+254700` became `"254700"`

An independent tester of the clients (a model) found it on a station with SmolLM2-135M. The answer ended with `stop`.

**Cause.** Strings were compared as quantities, without a plus sign, currencies, units and redundant zeros.

**Fix.** An unlisted string must keep its exact text, unless it is a date.

**Cost.** More answers are invalid; [the common fix](mask-chooses-other-value.md#second-fix-invalid-by-default) has the figures.

**Test.** `ValueThatEqualsNoAllowedValueIsInvalid` in `src/model/sampling/model_value_test.cc`.
