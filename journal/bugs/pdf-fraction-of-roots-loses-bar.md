# A fraction of two roots arrived as a product

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** TeX's `\frac{\sqrt{4}}{\sqrt{9}}` arrived as `√(4) √(9)`.
- **Cause.** The denominator's bar delays the join of the upper root. Its radical sign is then too far from the fraction's bar, and the rest of the numerator is not centered.
- **Fix.** If the numerator is centered with that sign, the fraction gets `[unreadable: fraction or underline]`. The reading is unchanged.
- **Failed attempts.** A search for two joined roots matched nothing, and a mark on the numerator was copied to its parentheses.
- **Cost.** None: only two samples changed, each with such a fraction.
- **Test.** `test_fraction_of_two_roots_is_marked` in `tests/pages/test_pdf_flow.py`.
