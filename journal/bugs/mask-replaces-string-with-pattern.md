# Under a `pattern`, the model's `"inactive"` became `"active"`

An independent tester of the clients (a model) found it on a station with SmolLM2-135M. The answer ended with `stop`.

**Cause.** A refused first character was judged by the rules for an `enum`, which found no related choice and let the mask draw.

**Fix.** A value that equals no allowed one is invalid.

**Cost.** More answers are invalid; [the common fix](mask-chooses-other-value.md#second-fix-invalid-by-default) has the figures.

**Test.** `ValueThatEqualsNoAllowedValueIsInvalid` in `src/model/sampling/model_value_test.cc`.
