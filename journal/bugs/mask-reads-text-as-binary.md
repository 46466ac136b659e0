# A Hindi word for "unsafe" became the listed word for "safe"

An independent tester of the clients (a model) found it on a station with SmolLM2-135M. It affected any `enum` whose letters share their first UTF-8 byte. Reading the same code showed
that a control character after a word, as in `No\x01`, also let the mask choose.

**Cause.** The mask chooses freely if the model's value is not text. That check read from the refused byte, which can be inside a character, and ignored any word before a binary byte.

**Fix.** The check starts at the refused character. A digit, or two different bytes of text, before the binary byte is judged as the model's value. Counting any two bytes
failed the engine's tests of lookaheads, whose `logit_bias` repeats one letter.

**Cost.** A model with random weights fails more often without a `logit_bias` for a control character.

**Test.** `TextIsNotReadAsBinary` in `src/model/sampling/model_value_test.cc`.
Its first version used a codec with only ASCII tokens, and AddressSanitizer showed that it wrote past its logits. It now has a token for each byte.
