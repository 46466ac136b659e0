# Structured output without masks

## The problem

A token mask that refuses the model's token makes it write something else. Three releases added rules that guessed when this changes the answer: a value guard, English word lists,
lookaheads and a search for discarded calls. At 0f04fac they still changed values, and refused right answers. SmolLM2-1.7B's -18, -17, -20 arrived as `[18, 17, 20]`.
Ten known issues had this cause. No rule can know what the model meant, so the question was wrong.

## Options

Percent right, wrong and refused, for 124 model-written and model-labelled requests in four languages, with three seeds. A *misfit* is a request whose true answer does not fit its schema.
All rows but the last are from prototypes and other programs, measured before this change.

| Design | SmolLM2-1.7B | 360M | Misfits that 1.7B delivers, of 60 |
|---|---|---|---|
| The mask of 0.4.0 | 67, 9, 24 | 46, 16, 38 | 12 |
| llama-server's mask, one seed | 84, 15, 1 | 62, 35, 3 | 15 of 20 |
| The mask of 0.4.0, with the schema shown | 93, 6, 1 | 68, 21, 11 | 16; `[1, 4, 6, 9]` becomes `[1, 4]` |
| A plain mask, with the schema shown | 93, 7, 0 | 74, 25, 2 | 59 |
| **The schema shown, no mask, one attempt** | 88, 6, 6 | 60, 15, 25 | 10, all as the model wrote them |
| The same, with up to two new seeds | 92, 6, 2 | 72, 18, 10 | 15; `-4` becomes `4` |
| The same, with the error as a further turn | 91, 7, 2 | 62, 16, 22 | 45; `"5 mg"` becomes `"50 mg"` |
| Forced scaffolding, with up to three draws of each value | 92, 6, 1 | 75, 18, 6 | 15 |
| **The product, at 0a489bc** | **90, 5, 5** | | 15, all as the model wrote them |

Showing the schema gives nearly all of the gain. Every mechanism that discards a draw selects for values that fit, so there is one attempt, and the manual advises no retry.
In the prototypes, raw JSON Schema was echoed (32% refused, against 10% for an outline), a bare `{` as the opening cost 14 points, and no opening cost 2.

The product's row ran through a station of 3 coordinators and 4 devices (k = 2, f = 1). Its seeds had 112, 111 and 112 right answers of 124. All 432 answers and errors equal those of `codedlm reference`.
It delivers more misfits than the prototype, for an unknown reason; the seeds and the outlines differ. Twelve of the 15 answer a question that has no single answer, and one has 25 for 2.5 bags as an integer.

The cost: tiny models fail more often. The 135M model fails 73% of the requests (the prototype 77%, the mask 62%). In the prototype, the 360M model failed 52 of 60 required calls, against 19 with the mask, and the 1.7B model failed 1.

## The wording

These were chosen on 44 other model-written requests with SmolLM2-1.7B at temperature 0.7. The counts are right, wrong and refused, and are small, so differences below about 5 are noise.

| Question | Option | Counts |
|---|---|---|
| The opening without a required name (14 requests, 4 seeds) | None | 35, 14, 7 |
| | **A code fence** | 41, 15, 0 |
| | `{`, a newline and a space; the same up to the quote, which excludes `{}` | 38, 12, 6 for both |
| A fence before the other openings too (22 requests, 4 seeds) | **No**; yes | 76, 5, 7; 77, 5, 6 |
| Descriptions (12 requests, 6 seeds) | **In parentheses after the value** | 62, 0, 10 |
| | Inside the placeholder | 64, 4, 4 |
| | As `//` comments, which the model copies (14 requests, 4 seeds) | 43, 2, 11 |
| Optional names (11 requests, 6 seeds) | `(optional)` after the value | 41, 21, 4 |
| | `(if known)`; `(omit if unknown)`; `<string, if known>` | 34, 20, 12; 45, 14, 7; 43, 17, 6 |
| | `"name"?:`; a last line `Optional: ...` | 48, 7, 11; 49, 8, 9 |
| | No mark, so the model invents values | 51, 12, 3 |
| | **A last line `Omit ... only if unknown.`** | 57, 4, 5 |

The first guess, `(optional)`, was the most harmful: the model left out values that the question stated, and such answers are valid.

## Other choices

- **The last token validates.** The sampler runs the same parser that later delivers the answer, with the same stored `AnswerFormat`. So the verdict is stored once, and a standby, a peer station,
  the reference and a replay agree. Validating on each read would let a later release change a stored outcome. An invalid answer runs to its end, because an earlier verdict needs a matcher.
- **Every request with tools is validated.** Before, a malformed or unoffered call became content, and later calls still counted. Now the answer fails, also for a tag that the model only mentions,
  because `<tool_call>rain(z=1)` cannot be told from prose. Arguments of an optional function without `strict` are still not checked against its schema: clients return such errors to the model,
  and those schemas may have unsupported keywords.
- **A closing fence is optional.** The fence may be the station's own opening, and the value is validated as complete anyway.
- **Stored answers keep their parsers.** Storing the delivered boundaries with each outcome was proposed, with a migration for older answers. A resumed stream needs the delta of every token, and
  an unfinished answer has no outcome, so the parser must stay. The migration would also need the parser of 0.2.0 and the model's tokenizer, which the store lacks. That adds a format and deletes nothing, for data
  that expires. Instead, only a request with an `AnswerFormat` gets the new rules, and `tests/releases` compares every stream event of 0.4.0's answers.
- **Upgrades.** `answer_format` is a new field, so 0.4.0 cannot decode such a request, and never runs or delivers it without its validation or opening. The station accepts it only at
  [cluster version 5](cluster-version.md), and delegates it only to upgraded peers.

The commits 05e3c1d and 0a489bc removed the masks. The source of `schema`, `sampling`, `request` and `answer`, without tests, went from about 10,600 lines to 6,400.
