# An import uses its whole source, or fails

## Problem

Three imports succeeded with a model other than the user's. A LoRA adapter beside the base weights was ignored. An old `model.safetensors` won over the shards of a
newer index. A conversion with a KL divergence of 1.59 nats from the float model printed a warning. The station then verified every token of the wrong model.

## The rule

Unknown tensors were already errors. The same rule now covers files and settings, with one definition of what matters for each kind of input.

| Input | Rule | Rejected alternative |
|---|---|---|
| Weight files | Each safetensors file is read or named in an error, apart from Mistral's `consolidated*` copy and hidden files | Preferring the index, or the newest file. A single file may be the newer one, and downloads and copies reset the times |
| `adapter_config.json` | Any key that is set and not on a list is an error | A list of known variants. PEFT 0.22 has more than ten, and each is switched on by a new key |
| `config.json`, `generation_config.json` | The keys that `transformers` 5.27 reads for these families are implemented or refused. Custom code in `auto_map` is refused, because it can read any key | Refusing all unknown keys. Tools add their own, such as `unsloth_fixed` and `transformers.js_config`, and `transformers` ignores them |
| The conversion | The model is written to a staging directory, and replaces the output only after the comparison | |

Many repositories ship `pytorch_model.bin` beside the safetensors files. The import [compares the two](bugs/pytorch-weights-ignored.md).

## Merging

The update is added to each row as it is read, so the float comparison and the conversion see the same weights, and nothing is written twice. The format was
checked against PEFT's source and against 36 adapters that PEFT 0.22 saved. That found two facts that I had wrong or had not expected:

- `fan_in_fan_out` changes nothing, because PEFT resets it for `torch.nn.Linear`.
- With tied embeddings, a saved `base_layer.weight` belongs to both the embeddings and the head, whereas an update or a saved copy belongs to one. My first version refused `lm_head.base_layer.weight` of a tied model.

## Weights that already contain the adapter

Merging makes a new wrong model possible: a repository with merged weights and the adapter's files would get the update twice. The importer regresses the weights on the
update, over the first 256 rows of each matrix. These coefficients are for a rank-8 adapter of all linear layers of SmolLM2-135M-Instruct, trained on the project's documents:

| Training steps | Base weights | Merged, in BF16 | Standard error |
|---|---|---|---|
| 1 | -0.33 | -0.19 | 0.88 |
| 5 | 0.01 | 0.38 | 0.32 |
| 20 | 0.29 | 1.00 | 0.13 |
| 100 | 0.17 | 1.14 | 0.04 |

I had expected 0 for base weights, but training correlates the update with them. The import fails if the coefficient is within 0.35 of 1 and its standard error is below 0.15.
A weaker adapter is not detected. Only this one adapter was measured.

## The context of linear RoPE scaling

`max_position_embeddings` is the length before the scaling in some checkpoints and after it in others. Always multiplying it by the factor would give the second kind a
context that it was never trained for. The product is therefore limited by `max_sequence_length` and `model_max_length`, where the files have them.
