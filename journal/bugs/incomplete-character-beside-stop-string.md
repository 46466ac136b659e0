# An incomplete character escaped a stop string, and put a stop string into the log probabilities

- **Found by.** Two independent testers of the clients (models).
- **How it showed.** With U+FFFD as a stop string, an answer that `max_tokens` had cut inside a character still ended with it. In
  3 of 278 answers of a random model, the log probabilities listed the first token of a stop string.
- **Cause.** The decoder added the last U+FFFD after its search. And it credited a U+FFFD to the token that revealed it, not to
  the one that had the bytes.
- **Fix.** It ends an incomplete character before the search, and before the next token's range begins.
- **Cost.** No token changes. The first answer still ends with `length`.
- **Test.** `AnswerDecoderTest.StopStringMatchesACharacterThatTheLimitHasCut` and
  `StopStringAfterAnIncompleteCharacterIsNoContentToken`. The oracle of the seeded test beside them had the first mistake too, and
  now searches the whole text.
