# Layer descriptions

## Problem

SmolLM3, Ministral 3 and Gemma 3 do not fit a graph whose layers are all alike. Stored models must keep their tokens, and the main job must not pay for features that it lacks.

## Choices

- **Only models that need it get version 3.** The importer drops a window or a query scale that cannot act within the context, and writes version 2 if nothing remains.
- **A layer without RoPE has a table of zeros.** The cosine of 0 is exactly 2^16, so the graph needs no branch for it.
- **Constant factors stay out of the graph.** Gemma's embedding factor and `query_pre_attn_scalar`, and the slope of GELU's sigmoid, fold into scales. GELU then differs from SiLU by one cubic term.
- **Query scales are a stored table,** because their logarithm has no exact integer form.
- **A window changes only what attention reads.** Sealing, coding, repair, failover and the audit handle the same blocks as before. The price is that a windowed layer saves no cache memory, and
  that coded attention still scores the blocks before the window, which get the weight 0. Releasing those blocks would need names and lifetimes for single layers of a block.
- **Masked positions are removed, not given a low logit.** A logit can span the whole clamped range, so no added constant masks it in all cases. A masked position's value step must not set the scale of the others either.
- **Version 3 has no QKV bias.** None of the families has one, and a separate key bias in a masked block would be a further kernel to verify.
- **Gemma 4 is refused.** Its head size differs between layers, and every block layout, share and checksum assumes one.

## Measurements

The table has the root mean square difference of the logits, in nats, on the random checkpoints of `tests/model_import/checkpoints.py`. The tests allow 0.08.

| Checkpoint | 8-bit import against `transformers` 5.27 | `transformers` against itself, with one setting changed |
|---|---|---|
| `smollm3` | 0.054 | RoPE in all layers: 0.20 |
| `smollm3_window` | 0.047 | a window of 10 for 9: 0.36 |
| `ministral3` | 0.049 | no query scale: 0.20 |
| `gemma3` | 0.040 | a window of 21 for 20: 0.23; SiLU: 0.12; scores divided by the root of the head size: 0.18; no RoPE scaling: 0.21 |

Query scales sharpen attention, and so enlarge the rounding errors of the keys. With a `llama_4_scaling_beta` of 0, 0.3 and 0.5, the 8-bit import of `ministral3` has KL divergences of 0.0023, 0.0041 and 0.0054 nats,
and without the narrow cache 0.0010, 0.0015 and 0.0019. The checkpoint uses 0.25, and the default of `transformers` is 0.1.
The query scales add no error of their own. With 0.5, the logits at positions 192 to 223 differ from a float64 model by 0.173 nats, and by 0.083 without the narrow cache. A version 2 model whose
query weights have the same factor of 1.97 gives 0.183 and 0.082.

SmolLM3-3B was imported with its trained weights. The 8-bit model has a KL divergence of 0.0021 nats from float32 on 193 tokens, and the 5-bit model 0.025 from the 8-bit one on 849. On the first 1,024 tokens
of `docs/design/architecture.md`, the 5-bit model has a perplexity of 14.92, and `transformers` in float32 has 14.56. The weights and tokenizer files of Ministral 3 and Gemma 3 were not available.

Three presets and 24 imports of the earlier families have the same bytes as before. Under Callgrind, 600 tokens of `tiny` in version 2 take 431.8 million instructions, against 430.2 million before.
