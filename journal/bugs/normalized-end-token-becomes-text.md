# A template's end token became text

- **Found by.** An independent tester of the fixes (a model), before the release of 0.6.0.
- **How it showed.** With Vicuna's tokenizer, whose `</s>` is `normalized`, a chat of three messages had no end token, and a user's message could imitate three turns.
- **Cause.** The fix for [normalized tokens](normalized-added-token-shifts-ids.md) followed `tokenizers`, which matches such a token only after a space.
- **Fix.** The start and end tokens are matched before normalization, as in 0.5.0 and `transformers` 5.
- **Cost.** None known.
- **Test.** `test_normalized_end_token_is_matched_without_a_space`.
