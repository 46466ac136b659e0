# Exact results beside an answer's calculations

## The problem

SmolLM2-1.7B got 3 of 20 dose questions right, and 14 of the others had a false equation, such as `218.9 ha * 0.8 L/ha = 1751.2 L`. The station guarantees the model's tokens, so it must not change them.

## Options

| Option | Why not |
|---|---|
| A calculator tool that the model calls | It changes the prompt and the tokens, and small models rarely call it |
| A check on the coordinator, with positions in the response | Every stream format would need them, and the page would have to map them through its Markdown |
| Tables of units and of words such as "per" | They would cover one language, and a missing entry would give a misleading note |
| **A check in the page, on each block's text, with units as opaque symbols** | Chosen. Other clients get no notes |

A note states only a true equation between the written numbers, computed with exact fractions. It can still mislead beside a correct answer, as `10 × 2 = 20` would beside `10 acres * 2 L/ha = 8.09 L`. The
page therefore skips an equation if units remain on both sides after cancelling, or if the decimal point and the decimal comma give different notes.

## Measurement

SmolLM2-1.7B answered 40 generated dose questions at temperature 0.7, with up to 220 tokens. 42 lines had an operator and a result. These counts are model-labelled.

| Lines | Count |
|---|---|
| With a note, each for a false equation | 13 |
| False, but skipped: units that do not cancel, a LaTeX fraction, and 500 for 481 | 3 |
| With a note for a true equation | 0 |

The first version had one such note, for `27% / 100 = 0.27`. An expression with both a percentage and 100 is now skipped.
