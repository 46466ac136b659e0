# An activation step that is known before the whole row is

## Problem

An input row's step is its largest rotated magnitude divided by the matrix's limit, so no value can be sent before the
whole row exists. Sending a row block by block needs a step that depends on the first 1,024-value rotation block only. The
condition was that KL and perplexity stay within a tenth of those of the whole-row step.

## Method

A temporary copy of `ForwardPass` applied each rule to SmolLM2-1.7B-Instruct, imported at 5 bits. The reference was the same
weights in float32. All rules got the same 8 windows of 512 tokens from the end of the Jargon File, and 8 windows of chats with
answers by SmolLM2-360M-Instruct. These are not the windows of docs/performance.md, so compare within the table only. The LM
head kept the whole-row step.

A block that a rule *shifts* by *s* is quantized with 2^*s* times the step, and its product is multiplied by 2^*s*. Bits are the
entropy of a Gaussian with each row's measured deviation, and the four matrices are weighted by their sizes in `13b`.

## Results

Any change makes later inputs round differently, so a change of KL has a standard error of 2 to 3% over whole windows,
and of 3 to 5% over their second halves. The two marked rows have up to 12%, because a few tokens dominate them.

| Step | A block is shifted above | Matrices | KL on prose, chat | The same on second halves | Perplexity on prose, chat | Reply bits | Input bits |
|---|---|---|---|---|---|---|---|
| Whole row | | | 0.0392, 0.0270 | 0.0399, 0.0255 | +3.8%, +1.4% | 13.23 | 5.40 |
| First block's | the limit | down | +4%, +6% | +6%, +6% | +4.0%, +1.6% | 13.26 | 5.34 |
| First block's | the limit | all | +9%, +6% | +13%, +3% | +4.1%, +1.0% | 13.33 | 5.29 |
| 1.25 times that | the limit | all | +15%, +12% | +15%, +15% | +3.9%, +1.2% | 13.01 | 5.22 |
| 1.15 times | 127 | down | +1%, -2% | +3%, -1% | +4.2%, +1.5% | 13.24 | 5.45 |
| **1.1 times** | **127** | all | +2%, +2% | +2%, +3% | +3.7%, +1.2% | 13.20 | 5.48 |
| **1.07 times** | **never: above 127, the row takes the whole-row step** | all | +2%, -1% | +8%, -3% | +4.0%, +1.3% | 13.24 | 5.51 |
| 3.9 deviations of the first block / limit | 127 | down | +2%, -2% | +7%, -1% | +3.6%, +1.4% | 13.23 | 5.44 |
| 3.7 deviations (marked) | 127 | all | +14%, +32% | +4%, +2% | +4.7%, +2.5% | 13.20 | 5.46 |
| 3.9 deviations (marked) | 32, or 63 for down | all | +24%, +34% | +17%, +5% | +4.3%, +2.4% | 13.13 | 5.35 |

In the last three rules, a row that needed a shift above 3 took the whole-row step.

**The limit need not bound the values.** Inputs are entropy-coded, so a value above the limit costs only its own bits. A shift,
in contrast, doubles a block's rounding error and leaves the reply as wide as before. With shifts above the limit, 87% of the
down matrix's rows had one. The two bold rules cost no measurable accuracy and no reply bits, and 0.1 bits per input value.

| With the 1.1 rule | QKV | Attention output | Gate and up | Down |
|---|---|---|---|---|
| Reply bits, before and after | 13.79, 13.72 | 12.80, 12.87 | 12.95, 12.89 | 14.60, 14.77 |
| Standard deviation of log2(row's deviation / first block's) | 0.06 | 0.29 | 0.04 | 0.22 |
| Blocks with a magnitude above 32, and above 63 | 3%, 0 | 13%, 0.8% | 0.9%, 0 | 99%, 9% |
| Rows with a magnitude above 127 | 0 | 0.08% | 0 | 0.24% |
| Largest shift | 0 | 2 | 0 | 4 |

Such rows are rare enough that they can be sent again with the whole-row step, which keeps every product within today's bounds.

I expected the first block's deviation to be a better predictor than its maximum, because it varies less. It is as good on the
second halves, but much worse on whole windows. The likely cause is a window's first token: one channel dominates it, so its rotated
values have nearly equal magnitudes, and a step from the deviation is then over three times too coarse.

## Limits of the measurement

This model has 2 blocks per row, and 8 for the down matrix. `13b` has 5 and 16, so its first block is a smaller sample of the row.
The rotation interleaves its outputs: with *n* blocks, source block *b* gives the columns *b*, *b* + *n*, *b* + 2*n* and so on.

## Choice

[Arithmetic version 2](arithmetic-version-2.md) has the 1.07 rule, for the down matrix only, with blocks of consecutive columns.
