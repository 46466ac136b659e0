# Importing at 5 bits

## Problem

Imports used 8 bits, because 4 bits cost 22 to 33% in perplexity on SmolLM2-1.7B-Instruct. A station is bound by
reply bytes, and a reply value costs log2(weight deviation x input deviation x sqrt(columns)) plus a constant. The
starting point came from an earlier simulation: balance the input channels, use a weight deviation of 4.3 so that parity
fits int8, and give the inputs of QKV, output, gate with up, down and the head the limits 15, 31, 15, 63 and 31. It had
a KL divergence of 0.067. Halving the divergence by finer steps costs one bit per reply value, about 7%.

All figures are for SmolLM2-1.7B-Instruct. The tuning text is 3 windows of 512 tokens from Debian's project history and 3
of chat. The reported text is in docs/performance.md.

## Where the loss comes from

One backward pass with sampled labels gives the second-order KL of each matrix's weight noise and input noise. These
are sums over the layers in thousandths of a nat, at a weight deviation of 4.3 and an input deviation of 4.

| Statistics for the gains | Weights: QKV, output, gate with up, down, head | Inputs |
|---|---|---|
| Each token scaled to norm 1 | 8.3, 3.5, 45, 21, 8.2 | 6.4, 3.9, 82, 24, 7.7 |
| Raw energies | 9.1, 3.4, 26, 9.9, 8.2 | 6.8, 3.7, 42, 10, 7.6 |
| Raw, without the first token | 9.7, 3.5, 62, 307, 8.2 | 7.6, 3.9, 118, 349, 7.6 |
| Norm 1, weight rows not normalized | 8.2, 3.6, 61, 38, 8.3 | 6.4, 4.2, 115, 45, 7.8 |
| Norm 1, the mean input subtracted | 16, 3.3, 51, 20, 7.5 | 13, 3.4, 95, 23, 7.1 |

Two matrices made up over half of the first row: gate with up of layer 22 (32 and 67), and down of layer 7 (11 and 14).
Nearly all of that came from the first token. With the first 8 predictions left out of the loss they fell to 0.7 and 0.8,
and 1.1 and 1.5, so the damage is to the first prediction and not to later ones. The other layers are within a factor of 3 of each
other, so input limits by layer would gain little. I kept norm 1, which needs no input scales from the graph.

## Error feedback

I had expected to need a full Hessian. These are the predicted weight losses on other text, relative to nearest rounding, in layer 12.

| Directions | QKV | Output | Gate with up | Down | Head |
|---|---|---|---|---|---|
| 16 | 0.72 | 0.81 | 0.81 | 0.84 | 0.76 |
| 64 | 0.67 | 0.75 | 0.72 | 0.73 | 0.69 |
| 256 | 0.66 | 0.75 | 0.70 | 0.72 | 0.66 |
| 2,000, damping 0.1 | 0.77 | 0.80 | 0.84 | 1.01 | 0.70 |
| 2,000, damping 1 | 0.63 | 0.68 | 0.68 | 0.72 | 0.62 |

With 4,000 tokens, lightly damped GPTQ overfits, which may be why it gained so little before. 64 directions cost 128
multiplications per weight instead of thousands, and need no Cholesky factor. For down in layers 1 and 7 the ratio is 0.23.

## Input limits

Measured with the integer model on whole windows of the tuning text, with error feedback and a 6-bit head. The bits are
estimated for `13b`, relative to the starting point.

| Limits | Bits per reply value | KL |
|---|---|---|
| 15, 31, 15, 63, 63 | +0.03 | 0.052 |
| 22, 26, 20, 47, 63 | +0.3 | 0.040 |
| **29, 29, 27, 55, 63** | +0.7 | 0.034 |
| 127 | +2.6 | 0.028 |

An entropy code pays for fractions of a bit, so the format stores limits and not widths. The chosen row costs about 5% more reply
bytes than the first. The weights cause four fifths of what remains, and parity caps their deviation. On the reported text, the result
is between Q4_K_M and Q4_K_M with an importance matrix; it misses the latter by 30% on prose and 17% on chat.

| Calibration | KL on the tuning text (standard error 0.002) |
|---|---|
| Energy floor 0.05, damping 0.1, 2 subspace iterations | 0.036 |
| **0.3, 0.3, 3** | 0.034 |
| 1, 0.3, 3 | 0.037 |
| 0.05, 0.1, 3, with 160 tokens per prompt at temperature 1.15 | 0.037 |

These differences are within the noise, and the first two rows were equal on the reported text.

## Traffic against quality

The aims were a KL of at most 0.07 and at most 0.75 times the traffic of 8 bits. Both widths used the entropy-coded shares, with
25 concurrent requests of 30 prompt tokens and 31 answer tokens. 8 bits took 1.90 MB per token.

| Limits | Traffic, relative to 8 bits | Prose KL: second halves, whole windows | Chat KL |
|---|---|---|---|
| **29, 29, 27, 55, 63** | 0.764 | 0.063, 0.069 | 0.025, 0.029 |
| 25, 26, 23, 47, 50 | 0.745 | 0.069, 0.074 | 0.026, 0.030 |

The second row meets the traffic aim, but its whole windows miss the KL aim, for 2.4% fewer bytes. I kept the first. With one request it
has 0.78 times the traffic of 8 bits, and 0.68 times that of 8 bits without the entropy code.

With streamed rounds, which send no spare share, the first row has 1.40 MB against 1.85 for 25 requests, and 1.47 against 1.94
for one. Both are 0.76, so the aim is still missed by 1%.

## Finding sensitive matrices

A rule for Qwen's biases would cover one known cause, and no trained Qwen model could be downloaded to check it. The
importer instead measures each matrix, by adding its noise to one copy of a 32-token sequence. Any change makes later
8-bit inputs round differently, so the noise is doubled to stand out from that. A typical matrix then measures 0.0005 to 0.0015.
The probe found the 5-bit head at 0.012, against 0.016 by the backward pass at a narrower input, so the head has 6 bits by default.

The first report of the held-out loss said 0.073 with both the first and the third set of limits. The first prediction of 9 short
sequences was the likely cause, and without it the report gave 0.046. It now omits that prediction, as the probes do.

## Why the 8-bit model calibrates

A float forward pass would be a second copy of the graph, several times slower, and would read 28 GB for each
sampled token of a 14B model. The 8-bit model runs on the existing kernels, and its inputs are visible from outside.
