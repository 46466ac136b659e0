# Strict tools with a number or a boolean argument ended as invalid answers

The fixer of the masks (a model) found it by comparing ordinary requests with release 0.3.0. "Irrigate plot 7 for 15 minutes" got a 422, where 0.3.0 made the right call. No release had this bug.

**Cause.** SmolLM2 often starts an argument by repeating its schema, `"plot": {"type": "integer"`. Since [unknown replacements are rejected](mask-chooses-other-value.md#second-fix-invalid-by-default),
that object counted as a value that no number equals, although it states none.

**Fix.** After an object that repeats a schema, the mask opens the value and the model writes it. If that object has a member `value`, or an object has only that member,
or the model starts a code fence, the value inside is judged like any other. `1` and `0` spell booleans, because the model writes them after a space from the mask.

## What did not work

- **Forbidding that space before a boolean.** "Turn the light off" then became `true`. After the space, the model writes `0`.
- **Accepting prose in place of a top-level boolean or `enum`** was not built. The mask would choose the content: on 16 such requests of the second set, 0.3.0 gave 9 right and 7 wrong answers.

## Figures

Requests to `codedlm reference` with SmolLM2-135M-Instruct, with at most 120 tokens. A model wrote the requests and their expected values, so the labels are model-labelled. An answer with `stop`
is right if it has each expected number and boolean and contains each expected string. Wrong answers include the model's own mistakes.

The 100 ordinary requests are 37 prompts for extraction, classification, lists, pydantic-style schemas and `json_object`, each with and without the fields' names; 16 required strict calls; and 10 top-level
values. Eight calls have temperature 0.7, and the rest are greedy. The second set has 54 greedy requests of the kinds that fail most: 30 top-level scalars, 14 arrays of strings and 10 strict calls.

| Right / invalid / wrong / `length` | 100 ordinary requests | The same at temperature 0.7 | Second set |
|---|---|---|---|
| Release 0.3.0 | 60 / 1 / 28 / 11 | 55 / 1 / 36 / 8 | 27 / 0 / 19 / 8 |
| Before | 42 / 25 / 26 / 7 | 47 / 26 / 22 / 5 | 13 / 36 / 4 / 1 |
| After | 47 / 19 / 27 / 7 | 50 / 21 / 24 / 5 | 16 / 31 / 6 / 1 |
| With the later fixes for [schema objects](mask-ignores-value-in-schema-object.md), [calls](mask-changes-number-of-calls.md) and [`null`](mask-replaces-value-with-null.md) | 46 / 20 / 27 / 7 | 50 / 23 / 22 / 5 | 14 / 34 / 5 / 1 |

In the five wrong answers that this fix added, the model wrote a wrong argument itself. Where 0.3.0 was right and the answer is still invalid, the model wrote prose for a top-level scalar,
a word that its `enum` lacks, a container of other values, or two different spellings.

**Tests.** `SchemaObjectOrCodeFenceAroundAValueIsStructure` and `OneAndZeroSpellBooleans` in `src/model/sampling/model_value_test.cc`.
