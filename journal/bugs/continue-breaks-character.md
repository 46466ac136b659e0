# Continue corrupted a character that the token limit had cut

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** A Chinese answer went on with a row of U+FFFD.
- **Cause.** The station delivers the cut character as U+FFFD, and the page sent that back as part of the prompt.
- **Fix.** The page removes it before it continues, by a tap or at the end of the context, so the model writes the character
  again.
- **Rejected or wrong.** Omitting the bytes on the station would change the text of stored answers, and the rule that invalid
  UTF-8 becomes U+FFFD.
- **Cost.** Other clients, such as Open WebUI, still get the visible U+FFFD that the API specifies.
  [A later fix](api-continuation-repeats-replacement-character.md) keeps it out of their prompts.
- **Test.** `tests/pages/test_interrupted_turns.py`, `test_continuation_writes_a_cut_character_again`.
