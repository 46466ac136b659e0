# A call in another family's form was delivered as content

The [earlier fix](untagged-call-delivered-as-content.md) listed it as a cost. `close_valve(field=1)`, `<invoke name="now">` and ReAct's `Action:` lines got status 200.

## Cause

The search for failed calls knew only JSON objects with `name`, and two forms for Llama.

## Fix

`FindForeignCall` matches an offered function's name before an object, as a statement, as a command with one of its parameters (`close_valve --field north`), in an XML tag, or as the value beside arguments. It also matches a line with only the name and at most one value for each parameter (`close_valve north`). Only the validator uses it, and only for a text bundle of version 4. Extending `FindCallRemnant` would have changed the split of stored answers, which have only tokens.

## Cost

It remains a heuristic, because some calls have the bytes of a right answer: a name alone answers "Which tool would you use?", and `spray early` may be a line of advice. So a name alone is content, and a name of one word takes positional values only in the last line. A second tester of the fixes (a model) got a 422 for the report `rainfall 12 mm`, so a first value with a unit is content too. A command with any option would give a 422 to `grep --color` in the answer to a client that offers `grep`. A stream delivers the text before its error, and an answer that shows such a call as an example gets a 422. The first version took any prefix for a tool's module, so a tester of the fixes (a model) got a 422 for `time.sleep(5)` beside a tool `sleep`.

## Test

`AnswerTagsTest.CallInAnotherFamilysFormIsNeverContent` and `CallWithPositionalValuesIsNeverContent`.
