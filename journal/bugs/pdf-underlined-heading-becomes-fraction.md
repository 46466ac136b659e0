# An underlined heading above its unit became a fraction

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** An underlined `Nitrogen` above `kg/ha` arrived as `(Nitrogen)/(kg/ha)`.
- **Cause.** A vertically centered cell beside it counts as the text of a formula, which skips the test for an underline.
- **Fix.** Words as close to their bar as to an underline get `[unreadable: fraction or underline]`, unless an operator is beside them. The reading is unchanged, because each such change had caused regressions.
- **Cost.** None measured: only two samples changed, each with such headings.
- **Test.** `underlined-heading-above-its-unit` in `tests/pages/test_estimated_layouts.py`.
