# The model's 750 after four newlines became 1000

An independent tester of the clients (a model) found it on a station with SmolLM2-135M. The answer ended with `stop`.

**Cause.** A lookahead ended after four newlines, to save passes under a `logit_bias` for the newline. The mask then drew freely.

**Fix.** That limit is gone, so such a bias costs 32 passes for each replaced token. Tests with random weights use a bias for a control character instead.

**Cost.** More answers are invalid; [the common fix](mask-chooses-other-value.md#second-fix-invalid-by-default) has the figures.

**Test.** `ValueThatEqualsNoAllowedValueIsInvalid` in `src/model/sampling/model_value_test.cc`.
