# Split patterns were read as PCRE2

An independent tester of model imports (a model) found it. With `[\p{L}&&[^\p{Han}]]`, ` wheat` became three tokens.

## Cause

Only `\s` was translated from Oniguruma's syntax.

## Fix

The import parses the pattern, accepts only constructs that it knows, and stores a translation. The families' own patterns are unchanged. Linking Oniguruma was the alternative, but it would be a second engine with its own Unicode tables on every board.

## Cost

`\w`, `\b` and some other constructs are refused. Scripts follow the installed PCRE2's tables.

## Test

`test_generated_split_pattern_matches_tokenizers` and `test_split_pattern_without_a_translation_is_refused` in `tests/text/test_tokenizer_variants.py`.
