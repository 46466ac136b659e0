# A right empty array, number or title got a 422

An independent tester (a model) found these on a station with SmolLM2-360M. They came with the checks for [empty values, cut sentences](mask-chooses-other-value.md#third-fix-empty-values-and-cut-sentences) and [top-level scalars](mask-changes-top-level-scalar.md).

| Rejected answer | Cause | Fix |
|---|---|---|
| `{"inventory": []}` in place of `{"items": []}` or `"empty"` | The first scalar of the discarded value counted as data, even if it was a name. | The whole value is read. It is not compared if any part is empty, 0, `false`, `null` or a word of absence. |
| `{"year": 1969}` in place of `1969` | The number was compared with the lookahead `{year}`, which the grammar refuses. | A container that has no digit and is not JSON is not compared with a number. |

**Cost.** Up to 32 passes for each discarded object or array. As before those checks, `{"dose": 5, "note": null}` can become `[]`, and the number after `{year}` can be another one.

Of 1,474 answers of SmolLM2-135M and 360M to model-written requests, many of which aimed at these checks, the fix changed 14: 11 empty arrays and 3 numbers, all right (model-labelled).
Each of the 1,474 has the tokens and the error that it had either before the checks or with them. `{"numbers": [1, 2, 3]}` stays invalid although it is right, because the model's own answer had other numbers.

**Tests.** `EmptyValueDoesNotReplaceData` and `PlaceholderIsNotComparedWithTheModelsNumber` in `src/model/sampling/model_value_test.cc`.

## Still open

A top-level string is invalid if the model continues it as a sentence, also where it is the answer, as in `"Moby Dick" is a novel`.

**Failed attempt.** A narrower rule was built, and run on 1,342 of those answers. It delivered more wrong answers than right ones, such as `"Hamlet"` for "Who wrote Hamlet?". A silently wrong answer is worse than a 422, so the rule stays.

| A string that a sentence continues is invalid | Wrong, delivered | Right, rejected |
|---|---|---|
| Never | 15 | 0 |
| If it starts the discarded sentence | 11 | 1 |
| Always (kept) | 0 | 8 |

The expected failure is `KnownIssueAnswerThatStartsASentenceIsInvalid`.

**Closed in 0.5.0,** which [has no masks](../structured-output.md). The client gets what the model wrote, or a 422.
