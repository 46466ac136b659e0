# `-18` became `[18]`, and `No` became `{"result": true}`

An independent tester (a model) found it on a station with SmolLM2-135M, in plain use.

**Cause.** Where the whole answer had to be an array or an object, the mask opened it without reading the model's own text.

**Fix.** If that text starts with a boolean clause, or is a whole answer of numbers, a second lookahead reads the container. The answer is invalid if it lacks one of the numbers, or has only the opposite boolean.
`144` still becomes `{"result": 144}`.

**Cost.** A few passes for the first word of prose, and up to 32 for the container. A member of the opposite meaning, as in `No` and `{"is_cold": true}`, gets a 422.
Of 80 model-written requests for such answers to SmolLM2-135M and 360M, 6 wrong answers became invalid, and no right one (model-labelled).

**Limits.** A container that exceeds the lookahead's 32 tokens is not compared. Nor is a value that the model writes after a further replacement inside it, such as that of a name.
Both belong to [the open remainder](mask-chooses-other-value.md#third-fix-empty-values-and-cut-sentences).

**Test.** `TopLevelContainerKeepsTheModelsScalarAnswer` in `src/model/sampling/model_value_test.cc`.
