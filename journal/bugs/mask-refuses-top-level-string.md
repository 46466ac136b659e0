# Under `{"type": "string"}`, a model that went on after its string got a 422

An independent tester of the masks (a model) found it. SmolLM2-135M wrote `"Paris"` and then ` is`, for 6 of 10 short questions. Release 0.3.0 returned the string.
None of 45 requests for objects and arrays was refused.

This is a cost of the [rule for unescaped quotes](mask-cuts-number-at-separator.md), and it stays. Taking a quote before a space for the string's end would deliver
`"a 5" pipe"` as `"a 5"`, and a wrong answer is worse than none. A client avoids it with an object of one property.

`ErrorEndsWithTheModelsTokenAndNamesTheCause` in `src/model/sampling/model_value_test.cc` has the rule for a top-level string.
