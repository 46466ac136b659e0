# A tied matrix that was stored as `lm_head.weight` was refused

An independent tester of model imports (a model) found it. The import said that the embeddings were missing.

## Cause

Only the head was tied to the embeddings, and not the reverse.

## Fix

`RestoreTensorNames` gives the matrix the embeddings' name, and adds a missing `model.` prefix. Other forms that `transformers` loads are accepted too: a prefix or another case in `architectures`, a YaRN factor of null, `mscale_all_dim` 0, and a longer `no_rope_layers`.

## Cost

None.

## Test

`test_other_names_of_a_tied_model` and `test_equivalent_configuration` in `tests/model_import/test_configuration_forms.py`.
