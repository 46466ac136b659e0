# An import ignored the keys that it did not know

A reader of the testers' finds (a model) named it as their common cause. `logit_scale` in `config.json` or `do_lower_case` in a tokenizer changed nothing, without a message.

## Cause

Each reader looked up the keys that it knew.

## Fix

Each file has a list of used and of harmless keys, and any other key that is set is refused by name. A post-processor's tokens after the text, and the SentencePiece options on which `sentencepiece` and `transformers` disagree, are refused too.
The first list refused SmolLM2, whose `tokenizer_config.json` has `vocab_size`.

## Cost

A published checkpoint may have a harmless key that the lists lack. The error says to delete it. Of published files, only SmolLM2, SmolLM3 and DistilGPT2 were run.

## Test

`test_unknown_or_contradictory_setting_is_refused` in `tests/model_import/test_configuration_forms.py`, and the tests whose names end in `is_refused` in `tests/text/test_tokenizer_variants.py`.
