# `Metaspace` with the scheme `first` gave other ids after some steps

- **Found by.** An independent tester of clients and documents (a model), as a lead.
- **How it showed.** 3 of 300 generated tokenizers differed from `tokenizers`.
- **Cause.** That library takes each piece that starts at the first byte of the original text, and the importer took the first piece. They differ after a step that adds or removes text.
- **Fix.** The import refuses the combination by name. A stored model keeps its tokens.
- **Limits.** The refusal covers every normalizer before a splitter, also one that keeps the start of the text.
- **Cost.** Such a tokenizer can no longer be imported.
- **Test.** `test_first_piece_of_metaspace_is_that_of_tokenizers` in `tests/text/test_tokenizer_variants.py`.
