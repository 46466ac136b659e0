# The quoted array item "12,500" became the two items 12 and 500

An independent tester of the masks (a model) found it with SmolLM2-135M and an array of integers.

**Cause.** The mask dropped the quote, and the verification read `12,500` as one number. The grammar then took the comma as a separator.

**Fix.** In an array, the verification ends a number at any comma. The answer is invalid unless the model writes `12500`. There is no other cost.

**Tests.** `AnswerIsInvalidIfAReplacementLeadsToAnotherValue` and `CompleteAnswerHasTheValueThatTheModelWrote` in `src/model/sampling/model_value_test.cc`.
