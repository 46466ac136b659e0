# The mask discarded a qualifier, or changed a name that is data

An independent tester of the clients (a model) reported these as leads, and a unit test reproduced them. The model's `true or false` became `true`, and `"low" to "high"` became `"low"`.
Under an `enum` in `propertyNames`, `"sorghum": 5` became `"soy": 5`. Each answer ended with `stop`.

**Cause.** A literal or a listed string is complete with its last byte, so no lookahead read what follows. A name counted as structure, which the mask chooses.

**Fix.** A lookahead reads the refused clause after a literal or a listed string. If it starts with a word such as `or` or `if`, or has one word or symbol and then a second value, the answer is invalid.
A name of an `enum` in `propertyNames` is judged as a listed string. Any other name that `propertyNames` or `patternProperties` refuses makes the answer invalid, unless it is binary data.

**Cost.** Model-written requests to `codedlm reference` with SmolLM2-135M, at temperatures 0 and 0.7. Wrong answers include the model's own mistakes.

| Requests | Effect |
|---|---|
| 88 for records, enums and tools, and 160 for tools | None changed. |
| 40 for booleans and enums, of which 16 quote alternatives in the prompt | 8 answers that had lost an alternative, as in `"low" \| "high"`, are invalid. No other changed. |
| 40 for objects with restricted names, of which 16 have data with a forbidden name | 9 wrong answers, such as `"Keny"` under `maxLength: 4`, and 9 right ones are invalid. 4 right and 2 wrong ones remain. |

In those 9 right answers, the model had started a record, such as `{"crop": "maize"`, and the mask had led it to the names. Such an answer is now invalid, as it is for a value outside an `enum`.

**Second fix.** `true, unless it rains` and `true in summer` still became `true`, and so did `Yes, unless it rains`. A word directly after the value is now a qualifier, unless it is one of six that start an explanation.
After punctuation, 14 phrases that state a condition count. None of 80 requests for a top-level boolean or `enum` changed on SmolLM2-135M or 360M, although only 10 and 23 of them finish.
The `tiny` preset finishes 236 instead of 252 of 500 objects with an `enum` and a boolean. `ConditionAfterYesIsNotDiscarded` is a further test.

**Still open.** Any other qualifier after punctuation counts as an explanation, so `true, in summer` and `true. In winter it is false.` become `true`. Only their meaning separates them from `No, only birds fly`.
Text after a comma that the object accepts is not read as a qualifier either.

**Failed attempt.** Rejecting every clause after punctuation was run on 757 model-written requests of all kinds to each of SmolLM2-135M and 360M. It made 4 answers of the larger model invalid.
Each rejected clause started an explanation, and none a qualifier. One answer was right (`true. Dogs can eat apples`), two were the model's own mistakes, and one was debatable (model-labelled).

**Tests.** `QualifierOfALiteralOrAListedStringIsNotDiscarded` and `RestrictedNameIsKeptOrInvalid` in `src/model/sampling/model_value_test.cc`. The expected failure is `KnownIssueQualifierInALaterClauseIsDiscarded`.
`ValueEndsWhereTheSchemaForbidsTheModelsSeparator` had required the mask to complete a name of `propertyNames`, and now uses a declared name.

**A further cost, and a gap.** A second independent tester of the fix (a model) showed with SmolLM2-360M that 7 of 25 right answers for Zod's `z.record(z.enum(…))`, which lists its names in `required`, had become invalid.
9743776 let the mask choose while the name could still become a declared or required one, and was undone. A third tester (a model) showed with SmolLM2-135M that it turned `{"Wheat": 8, "Maize": 5}` into maize 8 and wheat 5.
Of 255 requests, 16 invalid ones became right, but 4 invalid and 2 right ones became silently wrong. `true/false/null` still became `true`, so a slash or a bar now always starts a qualifier. The same two tests have these cases.

That refusal stays, and `KnownIssueRecordWithRequiredNamesIsInvalid` is its expected failure.

**An unquoted name.** In `{sorghum: 5}`, the mask wrote the opening quote, and the model could then write `"soy"`. A second lookahead must now show the same name, or the answer is invalid.
Of [512 answers](mask-chooses-other-value.md#third-fix-empty-values-and-cut-sentences), that rejected a right one, in which the model changed the order of its members. Drawing up to three replacements until one keeps the name was tried first:
it made that answer and two invalid ones silently wrong. The test is `UnquotedRestrictedNameIsKeptOrInvalid`.

**Closed in 0.5.0,** which [has no masks](../structured-output.md). The client gets what the model wrote, or a 422.
