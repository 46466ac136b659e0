# A build with newer Unicode tables gave other tokens and masks

- **Found by.** Suspected from reading the code, and reproduced by a developer (a model).
- **How it showed.** Version 0.3.0 tokenized one short text for each code point from U+0080 to U+334FF with SmolLM2's tokenizer. With
  PCRE2 10.47 in place of 10.42, 9,392 of them got other ids. utf8proc 2.11 in place of 2.8 changed NFC, case conversion and the
  categories of schema patterns. A source build on Debian 13 could therefore differ from a packaged station.
- **Cause.** Character classes came from the installed libraries, and each Unicode version assigns more characters. Two old
  characters, U+0295 and U+1171E, also changed their category.
- **Fix.** `unicode_version.cc` lists the characters of Unicode 14 and 15, the versions of the released packages. Split patterns and
  categories see a stable substitute for any other character, and NFC and case conversion leave it alone.
- **Rejected or wrong.** Refusing newer libraries would end source builds on Debian 13. Moving to the newest version would change
  the tokens of released models. Substituting in every pattern would break those that list literal ranges, so only patterns with
  character classes get substitutes.
- **Not a bug.** `tokenizers` has newer tables, and splits 9,405 of those texts elsewhere, as it did before. The Unicode version
  was a listed difference in 0.3.0, and following `tokenizers` would change the tokens of released models. If a later Unicode
  version changes another old character, the test fails with that library, and the character needs a substitute.
- **Cost.** Tokens are unchanged with the libraries of Debian 12. An earlier source build with newer libraries loses the newer
  characters' classes. Each split pattern reads its text once more.
- **Test.** `unicode_stability_test.cc`. Its four digests were recorded before the fix with Debian 12's libraries. With the newer two
  in `LD_PRELOAD`, all four fail without the fix and pass with it.
