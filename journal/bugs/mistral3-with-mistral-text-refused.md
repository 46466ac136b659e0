# A `mistral3` checkpoint with a `mistral` text model was refused

An independent tester of model imports (a model) found it. That is the form of Mistral Small 3.1.

## Cause

Each multimodal type had one text family.

## Fix

`text_config.model_type` selects the family, and is `mistral` by default.

## Cost

None.

## Test

`test_text_configuration_keeps_its_end_tokens_and_decoding_settings` in `tests/model_import/test_configuration_forms.py`.
