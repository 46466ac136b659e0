# The import ignored added tokens that `tokenizer.json` lacked, so turn markers became plain text

- **Found by.** An independent tester of the prompt fixes (a model).
- **How it showed.** A fine-tune kept its base's `tokenizer.json` and listed `<|im_start|>` only in `added_tokens.json` or
  `added_tokens_decoder`. Its prompt had 42 tokens where `transformers` has 20. A name that only `additional_special_tokens` had was
  spelled out too, also with `tokenizer.model`.
- **Cause.** [The earlier fix](added-tokens-file-ignored.md) assumed that `tokenizer.json` is complete, and gave the list only to the
  SentencePiece converter.
- **Fix.** The import appends the listed tokens that are missing, and fails if one has another token's id. A special token that is
  only named gets its id in the vocabulary, or else the next unused one.
- **Not a bug.** For a token that both files have, `tokenizer.json` decides its id and its options. A `pad_token` that is an
  ordinary token of the vocabulary stays one, because a special token has no text in an answer. Both match `tokenizers`, as promised, and are
  [listed differences](../../docs/reference/text.md#differences-from-hugging-face). `transformers` is no consistent reference here:
  `PreTrainedTokenizerFast` took a conflicting `rstrip` of the `eos_token` from `added_tokens_decoder`, and `Qwen2Tokenizer` did not.
- **Cost.** A model that was imported from such a source keeps its tokens until it is imported again.
- **Test.** `tests/text/test_tokenizers.py`, `test_tokens_outside_the_tokenizer_file_match_transformers` and
  `test_added_token_with_the_id_of_another_token_is_refused`.
