# Under an `enum` of `Mg` and `mg`, the model's unquoted `mg` became `"Mg"`

An independent tester of the clients (a model) found it on a station with SmolLM2-135M. The answer ended with `stop`.

**Cause.** The guard took the first choice that matched without case, and verified it without case.

**Fix.** If several choices match, the model's text must equal one, before and after the replacement.

**Cost.** More answers are invalid; [the common fix](mask-chooses-other-value.md#second-fix-invalid-by-default) has the figures.

**Test.** `ExactChoiceIsPreferredToASimilarChoice` in `src/model/sampling/model_value_test.cc`.
