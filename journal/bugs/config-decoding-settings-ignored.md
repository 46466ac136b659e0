# Decoding settings in `config.json` were ignored

An independent tester of model imports (a model) found it. Answers had temperature 1 instead of 0.25.

## Cause

It is that of the [nested end tokens](nested-end-token-ignored.md).

## Fix

The settings are used or refused wherever they are. The import also parses a request with them, so a value out of range fails there and not at a station.

## Cost

Such a model must be imported again.

## Test

`test_decoding_settings_of_the_model_configuration_are_used` in `tests/model_import/test_configuration_forms.py`.
