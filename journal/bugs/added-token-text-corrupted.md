# Added tokens with Latin letters were corrupted

An independent tester of model imports (a model) found it. `50 µg` was delivered with U+FFFD in place of `µ`.

## Cause

An added token's text was decoded like a byte-level spelling, one byte for each letter.

## Fix

In [text bundle version 4](../text-bundle-version-4.md) it is its own text. An added `µ` has the id of the byte 0xB5 and is ambiguous, so the import refuses it.

## Cost

Such a model must be imported again.

## Test

`test_added_words_keep_their_text` and `test_added_token_that_is_also_a_byte_is_refused` in `tests/text/test_tokenizer_variants.py`.
