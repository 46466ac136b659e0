# An invoice's totals and a signature line got needless marks

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** `Total | 116 [columns unclear]` below a grid, and `Ana Maria Lopez[unreadable: fraction or underline]`. Regressions of 73a8c3fe and 1ffa18d0.
- **Cause.** Every incomplete row below a grid was marked, and so were any words centered above and below a rule.
- **Fix.** A label and its value below the last two columns get no mark. Words around a rule get one only directly after or before an operator or a colon.
- **Wrong guess.** An operator alone would have lost the mark of a sample's MathML fraction after `Seed rate:`.
- **Cost.** A lone fraction of words that TeX did not set arrives as two lines without a mark again. A signature directly after a colon, and a page number directly below a grid, keep their needless marks.
- **Test.** `invoice-totals`, `signature-line` and `fraction-of-words-after-a-label`, and the expected failures `fraction-of-words` and `page-number-directly-below-a-grid`, in `tests/pages/test_estimated_layouts.py`.
