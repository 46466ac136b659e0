# The mask turned 5 tonnes into 500000, and the answer finished with `stop`

An independent tester of the text path (a model) found it, with SmolLM2-135M and a closed object of one integer. The log probabilities showed
that the model had chosen a comma after the 5. 35 of 150 such requests had an extended number. Strings gained invented text in the same way.

## Cause

The sampler took the best token that the mask allowed. Where the schema forbade the model's comma or bracket, digits were still allowed,
and often came second. The earlier tests showed that valid documents pass the mask, which says nothing about a model that leaves the schema.
`minItems`, `minLength`, a missing required name and an `enum` with a longer value had the same effect, and `maxLength` and patterns cut strings.

## Fix

The sampler draws without the mask first. If that token is refused, `value_guard.cc` follows its bytes to the refusal, and decides by
the table in the manual of 0.4.0. A replacement must carry the whole end of the value in one
token. The text then records the decision, so a new owner needs no earlier logits. The second draw has its own random number: with the
first one it favoured the neighbours of refused tokens. This is mask version 3.

## What did not work

- **A threshold on the model's confidence**, to tell a value that it means from one that the mask began. The `tiny` preset's random weights
  gave their best token up to 97%, so confidence shows no meaning. It was not built.
- **Strict rules for a `const` string.** SmolLM2 does not see the schema, and ended `"weather_report"` after `weather`, or sooner, in all 6
  requests. A schema's only value holds no choice of the model, so it counts as structure.
- **The longest token that an `enum` forces**, so that the model meets fewer half words. That saved 1 of 78 requests in one set, and lost 8
  in another, where `cels` never became `celsius`.
- **Escaping a raw newline**, so that a poem or a letter need not be invalid. SmolLM2 has no token for `\n`, so the mask wrote the backslash, and the model had
  to add the `n`. None of 7 such requests finished: the model chose another escape, or repeated `\n` until `max_tokens`. It was removed again.

An `enum` still replaces a string that it does not list, since that is its purpose. This fix also
[cut `1,200` to 1](mask-cuts-number-at-separator.md), and the figures below are from before that was corrected.

## Cost

Requests to `codedlm reference` with SmolLM2-135M-Instruct, each greedy and with two seeds at temperature 0.7. A model wrote the prompts.

| Requests | Version | `stop` | Invalid | `length` |
|---|---|---|---|---|
| 216 with records, arrays, enums, dates, patterns, lengths and calls | 2 | 207 | 1 | 8 |
| | 3 | 179 | 30 | 7 |
| 78 with enums and constants, mostly not named in the prompt | 2 | 78 | 0 | 0 |
| | 3 | 73 | 5 | 0 |

In the first set, the errors are all under a pattern, a format, a length or an enum that the prompt did not name, except for one number
that is not an integer. Nine are greedy. Under version 2, seven of those had been wrong or cut: the date `1250-05-12`, `spring_barley` for
wheat, `Photosynthesis is a vital and `. Two had been right: a date to which the model wanted to add a time, and `spring_barley` for barley.

A refused token costs a second draw and a pass over the allowed tokens, for each of the two matchers. That time was not measured.

## Tests

`src/model/sampling/model_value_test.cc`. `CompleteAnswerHasTheValueThatTheModelWrote` draws schemas and documents that leave them.
