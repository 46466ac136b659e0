# A base model's leftover file overrode an adapter's end token

An independent tester of model imports (a model) found it. After the guide's steps, answers ran past `<|im_end|>`.

## Cause

`special_tokens_map.json` overrode any configuration without `added_tokens_decoder`, and `transformers` 5 writes neither.

## Fix

The map is ignored beside a configuration with `backend`, which only version 5 writes. Templates had the same cause: beside an adapter, two different templates are refused, and `chat_template.jinja` also replaces a configured `tool_use` template.

## Cost

Such a model must be imported again.

## Test

`test_token_map_of_a_base_model_does_not_override_a_later_tokenizer` and `test_template_file_replaces_the_configured_templates_unless_an_adapter_may_own_them` in `tests/text/test_tokenizer_variants.py`.
