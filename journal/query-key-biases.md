# Large query and key biases

## Problem

Queries and keys are rounded to 8 bits after RoPE, with one step for each head and position. The error of a score is therefore
proportional to |query| |key|. A checkpoint with a bias of 400 in one RoPE pair of both measured a KL divergence of 1.59 nats from its
float model. Qwen2 models are reported to have biases of some hundreds. Qwen2.5-0.5B-Instruct, Qwen2.5-1.5B-Instruct and Qwen3-0.6B could not be
downloaded, so **every figure here is for synthetic biases**.

## Method

SmolLM2-135M-Instruct, relabelled as Qwen2, got biases of length Q and K in layers 0, 1, 14 and 29. The weights of those
pairs were divided by the other side's bias, so that the model still worked (perplexity 14.0 to 15.2, against 13.8). Unless a row says
otherwise, the biases are parallel and lie in the slowest pair, which turns by 0.117 radians over 8,192 positions.

"Import" is the KL divergence in nats that an 8-bit import prints, on 220 tokens. "Simulation" is PyTorch with only queries and keys rounded, on 512 tokens.

| Q, K | Context | Import: 0.4.0 | Balancing up to 256 | Bias removal | Simulation: plain | Block's mean key subtracted | Key stored without its bias |
|---|---|---|---|---|---|---|---|
| 0, 0 | 8,192 | 0.0037 | 0.0037 | 0.0037 | 0.0002 | 0.0002 | 0.0002 |
| 0, 300, two pairs | 8,192 | 0.0033 | 0.0035 | 0.0033 | 0.0002 | 0.0002 | 0.0002 |
| 300, 0, two pairs | 8,192 | 0.0032 | 0.0037 | 0.0032 | 0.0002 | 0.0002 | 0.0002 |
| 10, 100 | 8,192 | 0.0037 | 0.0037 | 0.0037 | 0.0004 | 0.0002 | 0.0002 |
| 30, 300 | 8,192 | 0.0168 | 0.0168 | 0.0168 | 0.0111 | 0.0002 | 0.0002 |
| 30, 300, random angles | 8,192 | 0.0182 | 0.0182 | 0.0182 | 0.0140 | 0.0002 | 0.0002 |
| 30, 300, pair 22 of 32 | 8,192 | 0.0157 | 0.0157 | 0.0157 | 0.0085 | 0.0002 | 0.0002 |
| 30, 300 | 1,024 | 0.0168 | 0.0168 | **0.0035** | 0.0111 | 0.0002 | 0.0002 |
| 100, 300 | 1,024 | 0.1364 | 0.1364 | **0.0037** | 0.0769 | 0.0002 | 0.0002 |
| 100, 1,000 | 512 | 0.9020 | 0.9020 | **0.0037** | 0.8660 | 0.0002 | 0.0002 |
| 100, 1,000 | 8,192 | 0.9020 | 0.9020 | 0.9020 | 0.8660 | 0.0002 | 0.0002 |

## Options

- **Scaling each pair between queries and keys.** The importer already did so, by up to 16, which is why a bias on one side costs nothing. I expected that
  limit to matter. It does not: scaling leaves the product of a pair's two magnitudes, and only that product counts.
- **Removing the key bias.** Without RoPE it would add one constant to all scores of a query. With RoPE it adds Q K cos(a + phase) / sqrt(head size) at the angle
  a between two positions, which is a real preference for some distances. It can go only where that term is nearly constant over the whole context. The part parallel to
  the query's bias changes with the square of the angle, so it can often go when the rest cannot.
- **A choice by the measured divergence** was rejected: the comparison has 256 positions, and the error of a removal grows with the distance.

The limit on the change of a score was chosen from the float model's KL divergence at positions 824 to 1,023 after a removal:

| Change over the context, nats | Biases in 4 layers | In all 30 layers |
|---|---|---|
| 0.25 | 0.0001 | 0.0020 |
| **1** | 0.0015 | 0.0311 |
| 2 | 0.0049 | 0.1084 |

My first limit, 0.25, left the rows with Q = 100 at 0.136 and 0.902.

## Choice for version 1

The importer removes a pair's key bias, or its parallel part, while the estimated change is below 1 nat for the head and below the rounding error that it removes.
The checkpoint of the problem then measures 0.0012. For Q = 100 and K = 300, the root mean square error of the log probabilities in the last 200 of 1,023 positions fell from 0.363 to
0.102; without biases it is 0.092. Models without biases are not affected: SmolLM2-135M-Instruct has the digest that 0.4.0 gives it.

`--max-context` makes more pairs qualify. Qwen2.5's slowest pair turns by 0.04 radians over 32,768 positions. Over 8,192 it turns by 0.01, which is between the rows for 512 and 1,024 above.

## What needs new arithmetic

A bias in a pair that turns noticeably cannot be removed at import, and an import of version 1 that it ruins fails. Both simulated changes of the arithmetic remove the whole loss in every row:

- Subtracting each block's mean key, over 64 positions, and adding the query's product with it to the block's scores. The simulation rounded neither the mean nor the query in that product, and both
  need more than 8 bits. It also gave the open block its final mean; a real cache needs an offset that is known earlier, such as the block's first key. That was not measured, nor were biases in fast pairs, where a block's mean is small.
- Storing keys without their bias, and adding the query's product with the rotated bias. It works for any pair, but costs one more product for each position.

## Choice for version 2

The narrow cache's mean key does not help: a block is narrowed from its 8-bit form, which has already lost the precision. An offset for each block, from the bias at its middle position, would be
cheap, but leaves most of the bias in a pair that turns within 64 positions. Neither was built.

Version 2 stores keys without the bias of their large pairs, and adds those pairs' product with the unrounded query to each logit. The angle is split into that of the block and that within it, so a pair
costs two multiplications for each query and position. Its sines have 28 bits, because the 16 of RoPE would leave errors of 0.1 nats at Q K = 100,000. Nothing is dropped any more, so the context's length is irrelevant.

These are the KL divergences that 8-bit imports print, by the method above, with a context of 8,192.

| Q, K | Pair of 32 | Version 1 | Version 2, 8-bit cache | Version 2, narrow cache |
|---|---|---|---|---|
| 0, 0 | | 0.0037 | 0.0036 | 0.0038 |
| 100, 1,000 | 31, the slowest | 0.7631 | 0.0033 | 0.0036 |
| 30, 300 | 22 | 0.0121 | 0.0039 | 0.0041 |
| 100, 300 | 22 | 0.1460 | 0.0037 | 0.0039 |
| 30, 300 | 12 | 0.0248 | 0.0038 | 0.0044 |
| 10, 100 | 4 | 0.0093 | 0.0058 | 0.0058 |
| 30, 300 | 0, the fastest | 0.0671 | 0.0075 | 0.0082 |

One row's narrow attention at 4,000 positions of `13b` took 0.52 ms with AVX2 on a busy Zen 5, 0.78 ms with one separate pair in every KV head, and 1.0 ms with four. Those loops are portable code, and not tuned. The importer separates a
pair only if it removes an estimated 0.02 nats of error, and a tenth of the head's other errors. How many pairs of a trained Qwen model that selects is unknown: it could still not be downloaded.
