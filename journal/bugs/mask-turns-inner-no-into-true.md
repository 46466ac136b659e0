# For a boolean, the model's `"Answer: No"` became `true`

An independent tester of the clients (a model) found it on a station with SmolLM2-135M. The answer ended with `stop`.

**Cause.** Yes and no were recognized only as the first word. After any other text, the mask drew freely.

**Fix.** A value that equals no allowed one is invalid.

**Cost.** More answers are invalid; [the common fix](mask-chooses-other-value.md#second-fix-invalid-by-default) has the figures.

**Test.** `ValueThatEqualsNoAllowedValueIsInvalid` in `src/model/sampling/model_value_test.cc`.
