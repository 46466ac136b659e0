# The end tokens in `text_config` were ignored

An independent tester of model imports (a model) found it. A Gemma 3 checkpoint without `generation_config.json` ran on to `max_tokens`.

## Cause

Three functions each read decoding settings from their own choice of files.

## Fix

`ReadGenerationSettings` alone reads them, from `generation_config.json`, or else from `config.json` and its `text_config`.

## Cost

Such a model must be imported again.

## Test

`test_text_configuration_keeps_its_end_tokens_and_decoding_settings` in `tests/model_import/test_configuration_forms.py`.
