# The model's `"not ok at all"` became the listed `"ok"`

An independent tester of the clients (a model) found it on a station with SmolLM2-135M. The answer ended with `stop`.

**Cause.** The guard searched for listed words of up to three bytes only at the ends of the model's string.

**Fix.** A value that equals no allowed one is invalid. The search is gone.

**Cost.** More answers are invalid; [the common fix](mask-chooses-other-value.md#second-fix-invalid-by-default) has the figures.

**Test.** `ValueThatEqualsNoAllowedValueIsInvalid` in `src/model/sampling/model_value_test.cc`.
