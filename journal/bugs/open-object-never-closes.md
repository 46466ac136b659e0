# A small model adds undeclared properties to an open object until `max_tokens`

**This is still open.** It was a known limit, and an independent tester of the text path (a model) repeated it: SmolLM2-135M, greedy, reached
300 tokens on three prompts that did not name the one required property. The answer ends with `length`, so it is not taken for a result.

## Cause

The schema allows any further properties, and the model does not see it. It repeats itself in three ways: it nests `"data"` without end,
it lengthens one name without end, and it repeats a list of members. Each of those texts is the start of a valid answer.

## Attempts

- **The required name first.** With `"is_urgent":` forced as the first member, one of the three prompts finished. The other two went on
  with undeclared members after it. The order would also forbid valid answers.
- **The required name first, and no repeated name.** The three answers were continued greedily from `"is_urgent": false`. All reached 300 tokens, and only one
  repeats a name within an object. The others nest `"data"` or lengthen a name, so only a rule that forbids valid values could end them.
- **Closing the object once the model starts an undeclared name** was not built: it would drop members that the schema allows, and report `stop`.
- **A limit on undeclared members**, by count or by size, was not built. One that ends these answers within 300 tokens also cuts a long
  valid member, and reports the result as complete.
- **Closing the object shortly before `max_tokens`** was not built either: it would report a truncated answer with an invented value as `stop`.
- **A `repetition_penalty`.** At 1.1, two of the three finished. At 1.3, all three became invalid. It also changes the values that the client asked for.
- **The schema in the prompt.** All three finished within 60 tokens, but by copying the schema as their members. The station would also be adding to the client's prompt.

A mask that allows every valid answer must allow every start of one, so it cannot end these. Setting `additionalProperties` to false
does, and [no longer extends numbers](mask-appends-digits-to-number.md).

## Test

`DeliveredAnswerTest.KnownIssueOpenObjectGrowsUntilMaxTokens` in `src/model/request/delivered_answer_test.cc`, which expects its failure.

**Closed in 0.5.0,** which [has no masks](../structured-output.md). The client gets what the model wrote, or a 422.
