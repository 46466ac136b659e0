# `-18` became `[18]`, and `No` became `{"result": true}`

An independent tester (a model) found it on a station with SmolLM2-135M, in plain use. **It is fixed only in part: that tester's `-18` gets a 422, but its `No` still becomes `true`.**

**Cause.** Where the whole answer had to be an array or an object, the mask opened it without reading the model's own text.

**Fix.** If that text starts with a boolean clause, or is a whole answer of numbers, a second lookahead reads the container. The answer is invalid if it lacks one of the numbers, or has only the opposite boolean.
`144` still becomes `{"result": 144}`.

**Cost.** A few passes for the first word of prose, and up to 32 for the container. A member of the opposite meaning, as in `No` and `{"is_cold": true}`, gets a 422.
Of 80 model-written requests for such answers to SmolLM2-135M and 360M, 6 wrong answers became invalid, and no right one (model-labelled).

**Still open.** A container that exceeds the lookahead's 32 tokens is compared only for the sign of its first value. A value that the model writes after a further replacement inside a container is not compared, because the tokens no longer show the discarded text.
After `No`, SmolLM2-135M's lookahead is `{smol}`, and `true` follows only once the mask has written the name.

**Failed attempts.** Two stricter rules were built, and run on the 41 of those 80 requests that finish.

| The lookahead's container must | Newly invalid | Of those, with a changed value |
|---|---|---|
| state the same boolean | 16 | 2 |
| need no further replacement | 27 | 4 |

**Test.** `TopLevelContainerKeepsTheModelsScalarAnswer` in `src/model/sampling/model_value_test.cc`. The expected failure is `KnownIssueScalarAnswerChangesAfterAFurtherReplacement`.
`KnownIssueScalarAnswerChangesInALongContainer` shows the long container.

**Long containers.** Two rules for the unclosed start were run on 757 model-written requests to each of SmolLM2-135M and 360M. Comparing it like a whole container made 6 answers invalid,
of which 4 were right (model-labelled), and was rejected. The rule that was kept applies that comparison only if the first value is the number with the opposite sign, as in `-18` and `[18, …`.
It changed no answer, and `[19, …` still passes. Its test is `FirstValueOfALongContainerKeepsTheSignOfTheScalarAnswer`.

**Closed in 0.5.0,** which [has no masks](../structured-output.md). The client gets what the model wrote, or a 422.
