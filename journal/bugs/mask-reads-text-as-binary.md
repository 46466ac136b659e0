# A Hindi word for "unsafe" became the listed word for "safe"

An independent tester of the clients (a model) found it on a station with SmolLM2-135M. It affected any `enum` whose letters share their first UTF-8 byte. Reading the same code showed
that a control character after a word, as in `No\x01`, also let the mask choose.

**Cause.** The mask chooses freely if the model's value is not text. That check read from the refused byte, which can be inside a character, and ignored any word before a binary byte.

**Fix.** The check starts at the refused character. A digit, or two different bytes of text, before the binary byte is judged as the model's value. Counting any two bytes
failed the engine's tests of lookaheads, whose `logit_bias` repeats one letter.

**Test.** `TextIsNotReadAsBinary` in `src/model/sampling/model_value_test.cc`.
Its first version used a codec with only ASCII tokens, and AddressSanitizer showed that it wrote past its logits. It now has a token for each byte.

## The fix made presets fail almost every schema

A rerun of the known bugs' scripts showed it: an array of booleans on the `tiny` preset ended with `the model wrote 'vafa…'`. A preset's tokens are mostly syllables, so a word precedes nearly every binary byte.

**Fix.** The start of a value cannot separate `vafa\xff` from `unsafe\x01`, so the lookahead now continues past the binary byte. Text with a damaged character still closes its value, and binary data
goes on with further binary bytes. A literal, a number or two multi-byte characters before the first one are text in any case. An ASCII word that several runs of binary bytes and no closing quote follow is not.

Answers of `codedlm reference` without an error, for the prompt `Maize` at temperature 1:

| Preset and seeds | Rules | Array of booleans | Object with an `enum` and a boolean | Boolean |
|---|---|---|---|---|
| `small`, 1 to 100 | Before the first fix | 51 | 4 | 15 |
| | First fix | 2 | 0 | 0 |
| | Now | 49 | 4 | 15 |
| `tiny`, 1 to 500 | Before the first fix | 367 | 382 | 428 |
| | First fix | 1 | 0 | 3 |
| | Now | 331 | 225 | 403 |

`tiny` often starts the listed string with the digit 2, which the mask no longer replaces.

**Cost.** Up to 32 passes for a value with a word before a binary byte.

**Test.** `MaskChoosesAValueInPlaceOfBinaryData` in the same file.

**A regression of that fix.** An independent tester of the fix (a model) showed that a string with two damaged characters counted as binary if a space followed its closing quote. The check now skips spaces, and the same test has the case.
