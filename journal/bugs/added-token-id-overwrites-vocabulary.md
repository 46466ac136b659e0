# Added tokens overwrote ordinary ones

An independent tester of model imports (a model) found it. `tokenizers` 1.0 saved new tokens with the ids 17 to 20, and `costs $40!` was delivered as `costs $40`.

## Cause

The import trusted the stored id, which `tokenizers` ignores when it loads a file.

## Fix

The import assigns the ids as the library does, and stores those. In a vocabulary with gaps the library's id can be another token's, so there the stored id counts, and a collision is refused. A `tokenizer.model` refuses a listed token with the id of an ordinary piece.

## Cost

Such a model must be imported again.

## Test

`test_added_tokens_with_any_options_and_stored_ids_match_tokenizers` in `tests/text/test_tokenizer_variants.py`.
