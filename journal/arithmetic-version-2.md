# Arithmetic version 2

## Problem

Sending the down matrix's input before its row is complete, and a cache of 5-bit keys and 4-bit values, both change the tokens. Stored models must keep theirs, release 0.4.0 must
not compute other ones, and the accuracy must hold: within a tenth of version 1's KL divergence for the blocks, and 0.004 nats for the cache.
[wavefront-accuracy](wavefront-accuracy.md), [narrow-attention](narrow-attention.md) and [query-key-biases](query-key-biases.md) have the options for each part.

## Choices

- **The step rule is 1.07 times the first block's step,** with the whole-row step above 127. Shifts for single blocks were as accurate, but an input would no longer be int8 values with one scale, which checks and evidence rely on.
- **A down matrix with a limit above 63 keeps one block.** At a limit of 127, nearly every row would overflow. Lowering that limit would cost a bit in 8-bit models, and in the
  matrices that the importer has refined because they are sensitive. A 4-bit model gets the limit 55 instead, because its weights' errors dominate.
- **The last block is the longer one.** A shorter one has fewer rotation passes, and so smaller values for the same step.
- **0.4.0 ignores unknown keys of a configuration,** and a device gets no file header. Version 2 therefore renames one required key.
- **The values' rotation ends with random signs.** The attention output's rotation would otherwise undo it, because both are Hadamard transforms of the same channels.
- **Calibration runs on a model without the new rotations,** so that its gains apply to the original channels. Its directions are then rotated to match. Version 1 keeps its digests.

## Accuracy

`tools/accuracy_benchmark` compared 5-bit imports of SmolLM2 with float32, at every third position. The prose is from the Jargon File, and the chats are answers of SmolLM2-360M-Instruct.
Each cell has the KL divergence before the change, and the paired difference with its standard error.

| Change | Windows | 1.7B, prose | 1.7B, chats | 360M, prose | 360M, chats |
|---|---|---|---|---|---|
| Blocks and rotated values, against version 1 | 6 of 1,024 | 0.0527, -0.0013 ± 0.0015 | 0.0270, +0.0001 ± 0.0007 | 0.0481, +0.0019 ± 0.0016 | 0.0342, +0.0014 ± 0.0010 |
| The narrow cache, with the same weights | 2 of 3,000 | 0.0463, +0.0018 ± 0.0007 | 0.0240, +0.0011 ± 0.0005 | 0.0506, +0.0006 ± 0.0009 | 0.0327, +0.0006 ± 0.0008 |
| The same with 8-bit weights | 2 of 3,000 | | | 0.0035, +0.0010 ± 0.0001 | 0.0024, +0.0009 ± 0.0001 |

The divergence *between* the two caches is 0.010 to 0.019 at 5 bits, and does not measure the cache. Any change makes every later input round differently, and that is most of it.

Retrieval counts the right ones of the doses and codes in chats of 3,000 tokens.

| Model | Facts | 8-bit cache | Narrow cache, same weights | Gained, lost |
|---|---|---|---|---|
| 1.7B, 5 bits | 480 | 412 | 410 | 18, 20 |
| 360M, 5 bits | 192 | 77 | 67 | 9, 19 |
| 360M, 8 bits | 192 | 91 | 92 | 10, 9 |

The 1.7B model of version 1 got 425, so I compared further imports. The second has another calibration text, and the others have other random signs.

| 1.7B, 5 bits | Right ones of 480 | Mean |
|---|---|---|
| Version 1 | 425, 421, 409, 405, 418 | 416 |
| Version 2 with the narrow cache | 410, 405, 402, 377, 420 | 403 |

The means differ by 13, with a standard error of 8, so these imports do not settle whether version 2 retrieves less. With 8-bit weights, version 2 with the narrow cache got 433.

My first retrieval test only asked the question. SmolLM2-360M-Instruct then got 21 of 96 right with 8 bits and 19 with the narrow cache, which left little to lose, and 1.7B got 76 and 73.
The answer now begins with the statement, up to its value.

### Retrieval over several imports

`accuracy_benchmark likelihood` scores the right value's probability, which is finer than a count. Each seed below has other random signs, in the importer and in the values' rotation,
and four chats of its own, or 96 facts. Its three imports share those, and the last two have the same weights. Standard errors are over the seeds. This took 127 CPU minutes.

| Model | Seeds | Figure | Version 1 | Version 2, 8-bit cache | Narrow cache | Version 2 less version 1 | Narrow less 8-bit |
|---|---|---|---|---|---|---|---|
| 1.7B | 5 | Probability, % | 87.8 | 86.5 | 85.4 | -1.3 ± 0.5 | -1.1 ± 0.3 |
| | | Log probability | -0.225 | -0.256 | -0.288 | -0.031 ± 0.028 | -0.031 ± 0.015 |
| 360M | 8 | Probability, % | 15.1 | 14.9 | 13.9 | -0.1 ± 1.3 | -1.0 ± 0.5 |
| | | Log probability | -4.26 | -4.19 | -4.34 | +0.07 ± 0.21 | -0.15 ± 0.03 |

For 1.7B, the seeds gave 86.2, 85.3, 90.7, 91.0 and 85.6 with version 1; 86.4, 83.5, 88.8, 88.4 and 85.2 with version 2; and 84.9, 82.6, 87.0, 87.3 and 85.2 with the narrow cache.

- **The narrow cache costs about one point,** in both models. The counts above hid that, and I had expected noise. Both steps together are -2.4 ± 0.7 points, which agrees with 403 against 416 of 480.
- By estimate, a better step would remove only a tenth of the digits' squared error, because the maximum of 64 values is already near the best clipping point. The float simulation of
  [narrow-attention](narrow-attention.md) points to 6-bit keys, which halve the divergence and still fit in memory. They need new tiles, kernels and shares, and were not built. The default is unchanged.
- **Version 2's weights probably cost 1.7B another point,** at 2.6 standard errors of five seeds. 360M shows nothing, within its larger error. I did not find the cause. The candidates are the values' rotation and
  the blocks of the down input. The importer can drop either without a new format, so the next step is the same series without each.

### Without the rotation, or without the blocks

A temporary patch of the importer set the signs' seed and dropped one candidate at a time. Each import of 1.7B has 5 bits, the 8-bit cache and one calibration file of the model's own chats, and each seed has four chats, or 96 facts.
A busy machine allowed only these seeds, and no import of version 1.

| Import | Probability of the right value by seed, % | Less version 2, with its standard error |
|---|---|---|
| Version 2 | 87.3, 83.4, 87.0 |  |
| Without the values' rotation | 87.1, 85.4, 88.2 | +1.0 ± 0.6 |
| With one block | 86.3, 84.8, 86.6 | -0.0 ± 0.7 |

The rotation is the likelier cause, but so few seeds do not show it, and the defaults are unchanged. The rotation exists for the narrow cache, so the next series needs about ten seeds, with and without it, on that cache.

`tests/model_import/check_recall.py` is the expected failure for the importer's own seed. With 20 chats, or 480 facts, the probabilities are 87.6% by default and 88.5% with version 1.
A first form with four chats passed, so 96 facts do not resolve the difference.

## Rows that take the whole-row step

| Model | Rows, over all layers | With the whole-row step |
|---|---|---|
| SmolLM2-1.7B-Instruct | 294,912 | 0.23%; 2.2% in layer 0, and 1.2% in layer 1 |
| SmolLM2-360M-Instruct | 393,216 | 0.11% |
| `tiny`, at 4 and 5 bits | 6,004 each | 0.20%, 0.23% |
| `small`, at 4 and 5 bits | 78,004 each | 0.07%, 0.04% |
| `13b` at 5 bits, with 3 layers | 4,004 | none |

**Benchmarks with `13b` therefore never pay for an overflow, and a trained model does.** At the rates of 1.7B, an estimated 5% of the layers of a 25-row pass have one, and so do most prompt chunks in layers 0 and 1.
A trained model of 16 blocks was not available. If overflows prove costly, the importer could give the worst layers one block, by a limit of 64.

## Speed

A block's values stay in the L1 cache from the products to the int8 input. All nonlinear steps of a `13b` layer and row took 46 to 59 µs, against 50 to 59 in version 1, in five alternating
runs of `forward_pass_benchmark` on a busy Zen 5. The blocks themselves thus gain about 4%; their purpose is the overlap of two rounds.
