# "Yes, plants need water" was invalid under an `enum` of "Yes" and "No"

An independent tester of the masks (a model) found it with SmolLM2-135M, and also the reverse: `"Safe, not for children"` became `"safe"`.

**Cause.** The rule for a leading clause applied to every word, but only if the mask refused its first letter.

**Fix.** It applies only to yes, no, true and false, wherever the mask refuses a byte.

**Cost.** Another listed word with an explanation, such as `"Positive, because ..."`, is invalid. `"Yes, but ..."` counts as yes.

**Tests.** `ValueInAnotherSpellingIsDelivered` and `AnswerIsInvalidIfAReplacementLeadsToAnotherValue` in `src/model/sampling/model_value_test.cc`.
