# Text, arguments or an image under a synonym of a refused name were dropped

- **Found by.** An independent reviewer of the known bugs (a model), in the notes of [an earlier fix](call-data-in-other-member-dropped.md).
- **How it showed.** The prompt lacked `outputs`, `stdout` or `question` beside an empty `content`, `kwargs` beside empty `arguments`,
  and a message's `image_url`. The manual promised a 400 for `output` "and similar names", and for images.
- **Cause.** The parser's lists lacked these names, and the manual did not say which names they have.
- **Fix.** The lists have 14 more names, and [parameters.md](../../docs/reference/parameters.md#prompt-and-length) gives them in full.
- **Rejected or wrong.** No rule tells text from metadata under an arbitrary name: `"status": "success"` beside an empty result has
  the same form, and clients send it. Such a member stays ignored.
- **Cost.** None for requests with OpenAI's names.
- **Test.** `prompt_fidelity_test.cc`, `SynonymsOfDataMembersAreRefused`.
