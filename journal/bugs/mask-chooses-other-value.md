# Where the model started a value that the schema forbids, the mask gave one with another meaning

Two independent testers of the masks (models) found it with SmolLM2-135M. `"unsafe"` under an `enum` of `safe` and `dangerous` became `"safe"`, and
`"inactive"` became `"active"`. For an integer, the model began `"1,200`; the mask dropped the quote, and the model then wrote 1. All ended with `stop`.
**It is fixed, except for a string that replaces an object or prose.** The first fix left many cases, which [a second one](#second-fix-invalid-by-default) removed.

## Cause

The mask judged one token. The model went on from the replacement and never finished the value that it meant. For the same reason, the earlier fixes had to
refuse every `1,200`, `5 kg` and `"Paris" is`, whose meaning shows only later.

## Fix

The lookahead now runs until the model has finished its own value. `value_text.cc` reads that value, and `value_guard.cc` decides by
the table in the manual of 0.4.0. If a replacement should keep the value, a second lookahead starts with that
replacement, and the two values must be equal. Its draws are those of the real answer, so the answer repeats it up to the next refused token, where the same comparison
sees the same value again. The tokens therefore still hold all state, and a new owner repeats an unfinished lookahead.

## What did not work

- **Refusing every value that no allowed one equals**, which is the complete fix. A model does not see an `enum`, so this refuses most requests whose prompt
  does not name it. The last row below has that cost: it removed 3 wrong answers and 21 right ones. The second fix accepted that cost.
- **The longest token of the right spelling.** After `cels`, the model closed the string. The replacement is now drawn from all tokens that start the spelling.
- **Refusing each part of a listed string.** `"POS"` for `"positive"` then failed 5 of 12 requests that named the values. A start that ends inside a word is left to the mask.
- **Forcing the whole spelling** was not built: a new owner could not tell from the tokens that it is inside a forced value.
- **Completing a `date-time`** that lacks its zone was not built, because the zone would be the mask's invention.

## Cost

Requests to `codedlm reference` with SmolLM2-135M-Instruct; models wrote the prompts. The first set has 127 requests for records, amounts, enums, dates, top-level values and
strict tools, with closed and open objects, each greedy and at temperature 0.7, with at most 120 tokens. An answer with `stop` is wrong if it differs from a fact of its prompt, and otherwise
right. That counts the model's own mistakes too, and 20 requests copy a word that their `enum` lacks or spells differently. The second set has greedy requests for an amount with a thousands comma.

| | 254 requests: right | Invalid | Wrong | `length` | 60 amounts: right | Invalid | Wrong |
|---|---|---|---|---|---|---|---|
| Release 0.3.0 | 165 | 2 | 52 | 35 | 52 | 0 | 8 |
| Before | 138 | 54 | 41 | 21 | 29 | 29 | 2 |
| After | 150 | 51 | 31 | 22 | 54 | 6 | 0 |
| After, and with the fixes for [unquoted words](mask-turns-no-into-true.md) and [unlisted words](mask-drops-sign-of-quoted-number.md) | 149 | 53 | 31 | 21 | 54 | 6 | 0 |
| Refusing every other value | 129 | 76 | 28 | 21 | | | |

| Requests that finish with `stop` | Before | After | Refusing every other value |
|---|---|---|---|
| 216 with records, arrays, enums, dates, patterns, lengths and calls | 174 | 175 | 146 |
| 80 with a strict tool | 44 | 42 | 41 |
| 78 with enums and constants, mostly not named in the prompt | 65 | 63 | 25 |

With those two later fixes, 168, 41 and 63 of these finish. The passes below were counted without them.

What stays invalid is mostly a value that the schema cannot hold: a text beyond `maxLength`, a time in a `date`, a date that starts with its day, a half word of an `enum`.
The new failures are numbers that the model wrote differently with and without the quote.

The first set took 984 lookahead passes for 8,994 tokens, and the amounts 633 for 1,049. A session holds three copies of one position's logits during a lookahead.

## Second fix: invalid by default

An independent tester of the clients (a model) then found nine more cases. `JudgeChoice` listed the replacements that change a value, and allowed all others.
It now lists those that keep the value, and rejects all others. The searches for contained words and abbreviations are gone.

These are 100 requests to SmolLM2-135M-Instruct for records, arrays, enums, booleans, top-level values and strict tools; 29 have temperature 0.7, and the others are greedy.
Wrong answers again include the model's own mistakes.

| | Right | Invalid | Wrong |
|---|---|---|---|
| Before | 56 | 12 | 32 |
| After | 45 | 32 | 23 |
| Also rejecting an object in place of a string | 35 | 46 | 19 |

Of the 20 newly invalid answers, 8 have a sentence in place of the value, 6 an object in place of a number or a boolean, and 6 a value that the `enum` lacks.

**What stays open.** The model often starts an object where the schema has a string. Rejecting that failed 9 of 10 requests for an array of strings, so the mask
still inserts a quote there. It also still replaces prose where the whole answer may be an unlisted string. The model writes the string itself, but nothing compares it with the discarded text.

A comparison was built and dropped: the string had to equal the object's first member value, or the whole sentence. On the 254 requests of
[the later measurement](mask-rejects-ordinary-requests.md#figures), it removed 9 wrong answers and 10 right ones, such as `["maize", "beans"]` after `{"name": "Maize"`.

## Tests

`ValueInAnotherSpellingIsDelivered`, `AnswerIsInvalidIfAReplacementLeadsToAnotherValue` and the seeded `CompleteAnswerHasTheValueThatTheModelWrote` in
`src/model/sampling/model_value_test.cc`; `src/coordinator/engine/engine_lookahead_test.cc`; `test_thousands_separator_is_dropped_as_in_the_reference` in
`tests/api/test_structured_output.py`. `KnownIssueStringReplacesASentenceOrAnObject` shows the remainder, and is expected to fail.

## Third fix: empty values and cut sentences

A tester (a model) saw a non-empty object become `[]`. The fixer of the masks (a model) saw both SmolLM2 models answer "Who wrote Hamlet?" with `"Hamlet"`: after the mask's quote, they wrote `"Hamlet" is a play by…`.

A lookahead now reads the value that the mask has opened. The answer is invalid if it is empty or `null` in place of data, or if the sentence goes on after the string. `{}`, `""` and `"no allergies"` may still become `[]`.
The tests are `EmptyValueDoesNotReplaceData` and `StringDoesNotKeepOnlyTheStartOfASentence`.

**Cost.** One more lookahead at such a position. The table has 256 model-written requests to `codedlm reference`, 208 with a schema and 48 with tools, of which 68 are greedy and the others have temperature 0.7. The changed answers are model-labelled.
It includes the fixes for [qualifiers and names](mask-discards-qualifier.md), [unquoted data](mask-discards-unquoted-data.md), [top-level scalars](mask-changes-top-level-scalar.md), [repeated names](mask-drops-repeated-argument.md) and calls.

| Model | Invalid before | Invalid after | Wrong, now invalid | Right, now invalid | Other finished answers that changed |
|---|---|---|---|---|---|
| SmolLM2-135M | 104 | 108 | 3 cut sentences, 1 cut array | 0 | 0 |
| SmolLM2-360M at 8 bits | 65 | 69 | 3 cut sentences | 1 unquoted name | 0 |

Further requests showed [right answers that these checks rejected](mask-rejects-correct-replacements.md). The check for empty values was narrowed.

**Still open.** A non-empty value is not compared. Both lookaheads were logged for 128 of these requests on each model, to see whether the new value could be required to occur in the discarded text.
That would reject right answers such as `["maize", "beans", "rice"]` after `{"name": "corn"`, `["tea", "milk"]` after `{"item": "milk"}` and `"4°C, Rain"` after `{"temperature": 4`, and accept `"safe"` after `The plant is not safe`. It was not built.

**Closed in 0.5.0,** which [has no masks](../structured-output.md). The client gets what the model wrote, or a 422.
