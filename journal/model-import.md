# Quantizing trained models

## Problem

At 8 bits, perplexity must stay within 2% of float, with one scale per weight row and one per token.
Before writing the importer I simulated the quantizers in PyTorch on SmolLM2-135M-Instruct, over 1,024 tokens
of the Jargon File, to learn which transformations are worth their code. The measure is the mean KL
divergence from the float model in nats. The change in perplexity over so few tokens was too noisy to rank
options: it varied from 0.03% to 1.07% between settings whose divergences were within 6% of each other.

## Options at 8 bits

The base has the rotation, random signs, norm weights applied at run time, and a Hadamard rotation of each
value head.

| Setting | KL |
|---|---|
| Base | 0.00407 |
| Norm weights folded into the matrix | 0.00575 |
| Their square roots folded | 0.00408 |
| That, and columns balanced by their norms | 0.00451 |
| Base with queries and keys balanced | 0.00393 |
| That, and the mean row subtracted from the LM head (A) | 0.00404 |
| A without random signs | 0.00446 |
| A without the value rotation | 0.00416 |
| A with up and down balanced | 0.00373 |

I had expected folding the norm weights, as QuaRot does, to help, and the tied LM head to need centring.
Neither did. No single quantizer dominates: alone, the LM head's weights give 0.00084, down's weights 0.00071,
QKV's weights 0.00068, keys 0.00012, embeddings 0.00009, queries 0.00008 and values 0.00002. So int8 embeddings and
one-byte cache scales are affordable.

## Options at 4 bits

| Setting | KL | Perplexity |
|---|---|---|
| Scale from the row's largest magnitude | 1.00 | +179% |
| Scale searched for the least squared error | 0.62 | +84% |
| That, with the LM head centred (B) | 0.66 | +94% |
| B with the norm weights' square roots folded (C) | 0.62 | +86% |
| B with the norm weights folded | 1.01 | +160% |
| C with up and down balanced | 0.50 | +65% |

## Choice

Random signs, both balancings and the 4-bit scale search. The value rotation and the centring gain too
little for their code. Balancing queries and keys gains little here; it stays because it also removes
outlier key channels, which a test injects into each family. GPTQ would improve 4 bits, but needs
calibration text and a float forward pass in the importer, and was not tried.

The integer implementation is within 0.2% to 0.5% of float at 8 bits, and 43% to 65% above it at 4 bits
(docs/guide/model-import.md). Qwen2.5-0.5B and Qwen3-0.6B could not be downloaded, so no trained model with QKV bias or
Q/K norm was measured.

## Streaming

The row scales of a matrix share one exponent, which is known only after the last row. Holding the float
matrix would take 3.1 GB for a vocabulary of 152,064, so the importer reads each matrix twice instead. A
14.8-billion-parameter checkpoint, whose tensors overlapped in one 1.6 GB file, took 104 s and 1.6 GB on 8 cores of a
shared machine, with 46 s of user time.

Rewriting `config.json` in 30 ways found one silent misreading: a RoPE `factor` without a `rope_type` was
imported unscaled. It is now refused.
