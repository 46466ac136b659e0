# Roots, overlines and underlines changed a formula's value

- **Found by.** An independent tester of the document readers' latest fixes (a model), before the release of 0.6.0.
- **How it showed.** From pdfLaTeX, `t` times the root of a fraction became `t^(√(...))`, a cube root became a square root, and a repeating 0.3 lost its bar. An underlined heading above `2.5 L` became a fraction. While testing the fix, the quadratic formula turned out to lose its fraction bar. None had a mark.
- **Cause.** The [first fix for formulas](pdf-tex-formula-changes-value.md) put a radical on the baseline of its numerator, and ignored its index. TeX's underline below a descender is almost as far from the text as a fraction's bar. A radical sign or an exponent was too far from the bar to count as a part of the numerator.
- **Fix.** A fraction under a radical is on the formula's baseline, and a root with an index reads `(8)^(1/3)`. Roots without a fraction are joined before the fractions. Repeating digits get a combining overline. Words form a fraction without neighbors only at TeX's exact distances.
- **Wrong guess.** Moving every lone fraction to the formula's baseline. That left its large floor brackets on a line of their own.
- **Limits.** A fraction within a fraction, and another program's lone fraction of words, arrive in pieces and are [marked](pdf-layout-changes-meaning.md#the-fourth-fix).
- **Cost.** A lone fraction of words from another program than TeX is no longer joined. The time was not measured.
- **Test.** The tests of radicals, repeating decimals and underlined words in `tests/pages/test_pdf_flow.py`.
