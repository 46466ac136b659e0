# Normalized added tokens gave other ids

An independent tester of model imports (a model) found it. With Llama 2's normalizer, each word after such a turn marker got a spurious `▁`.

## Cause

`normalized` was not read, so every added token was matched in the raw text.

## Fix

In [text bundle version 4](../text-bundle-version-4.md), those tokens are normalized and matched in a second pass, as in `tokenizers`. The normalizers keep the marks of markup and content, so a message still cannot write a marker.

## Cost

Such a model must be imported again. With such tokens, NFC does not join a message's first character with the template's last one.

## Test

`test_added_tokens_with_any_options_and_stored_ids_match_tokenizers` and `test_message_cannot_write_a_normalized_turn_marker` in `tests/text/test_tokenizer_variants.py`.
