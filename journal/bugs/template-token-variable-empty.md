# A template's `eot_token` rendered as nothing

An independent tester of model imports (a model) found it. No turn of a chat had its end marker.

## Cause

Only four names became variables, and Jinja prints an undefined one as nothing.

## Fix

Every `*_token` key, each named entry of `extra_special_tokens`, and the defaults of the families' tokenizer classes become variables and tokens.

## Cost

Such a model must be imported again.

## Test

`test_template_gets_the_token_variables_of_transformers` in `tests/text/test_tokenizer_variants.py`.
