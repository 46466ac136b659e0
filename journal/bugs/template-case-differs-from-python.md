# A template's `lower` and `capitalize` differed from Python for some Greek, Georgian and Croatian text

- **Found by.** An independent reviewer of the known bugs (a model), in the notes of [an earlier fix](template-dotted-attribute-is-empty.md).
- **How it showed.** `lower` gave no final sigma after a combining accent or in `Δ.Σ.`, nor did `capitalize` in `ΩΣ`. `capitalize`
  made `ǆ` and a Georgian first letter upper case.
- **Cause.** The rule for a final sigma did not skip case-ignorable characters, or see the first character under `capitalize`.
  The title case was derived from the upper case.
- **Fix.** Both follow Unicode's rules.
- **Second fix.** 164 symbols, such as Roman numerals, still differed beside a sigma, and 10 obsolete letters in their title case. They were left because
  the symbols are part of a digest in `unicode_stability_test.cc`. But no release had a final sigma, so that digest protected no released tokens. The new one was also
  computed with the `upper`, `lower` and `strip` of Python 3.11, with the six lower-case letters that Unicode 15 adds.
- **Cost.** A template that applies these filters to such text gives another prompt than before.
- **Test.** `tests/text/test_template_semantics.py`, with `sigma_words` and `title_words`.
