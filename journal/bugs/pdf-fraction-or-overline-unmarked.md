# Wide fractions, fractional exponents and overlines changed a formula

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** A sprayer's formula lost its bar, as did `(plants/m^2 × TGW)/(90)`. The square root `16^(1/2)` arrived as `16 1/2` or `16^12`, and the mean of y as `y`.
- **Cause.** A bar of over 200 pt, or a glyph more than 1.1 font sizes from it, ended the search for a fraction without a mark. A fraction took the baseline of the text beside it. Only digits kept an overline.
- **Fix.** The readings stay, and get `[unreadable: fraction or underline]`, `fraction in an exponent` or `overline`. A second search with wider limits only marks.
- **Cost.** A warning for such formulas, and the second search, whose time was not measured.
- **Test.** `wide-fraction`, `fraction-with-a-high-exponent`, `fraction-in-an-exponent` and `overlined-letter` in `tests/pages/test_estimated_layouts.py`.
