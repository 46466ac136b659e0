# The import ignored `added_tokens.json`, so a chat's turn markers became plain text

- **Found by.** An independent tester of the text path (a model).
- **How it showed.** A SentencePiece fine-tune in the older layout was imported without an error. Its prompt had 43 tokens where
  `transformers` has 13, and the model could lose its end token.
- **Cause.** Only `added_tokens_decoder` was read, `special_tokens_map.json` had the wrong precedence in that layout, and an
  `eos_token` without an id was skipped.
- **Fix.** Without `added_tokens_decoder`, both files are read as `transformers` reads them. An `eos_token` or a leading
  `bos_token` without an id fails the import.
- **Cost.** A model that was imported from such a source keeps its tokens until it is imported again.
- **Test.** `tests/text/test_tokenizers.py`, `test_added_tokens_file_matches_transformers`.
