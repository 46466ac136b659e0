# For a nullable boolean, the model's unquoted `no` became `true` or `null`

An independent tester of the clients (a model) found it on a station with SmolLM2-135M. The answer ended with `stop`.

**Cause.** The grammar accepted the `n` as the start of `null`, and the guard ignored a refusal inside a literal.

**Fix.** The guard tracks literals. It judges the whole word if that starts in the refused token. If an earlier token started it, the answer is invalid. A first attempt also tracked a literal that is its schema's only value, and rejected the mask's own tokens there.

**Cost.** More answers are invalid; [the common fix](mask-chooses-other-value.md#second-fix-invalid-by-default) has the figures.

**Test.** `ExactChoiceIsPreferredToASimilarChoice` in `src/model/sampling/model_value_test.cc`.
