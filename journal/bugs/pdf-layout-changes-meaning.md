# Some layouts still change a document's meaning without a mark

- **Found by.** An independent tester of the new readers (a model), before the release of 0.6.0.
- **How it showed.** 37 of 136 files, mostly of difficult layouts from Writer, Calc, Chromium and LaTeX, changed silently. Two causes have [their](pdf-next-page-gets-wrong-header.md) [own](library-numeric-header-replaced.md) files.
- **Cause.** A PDF has only positions, so the reader infers cells and flows, and it ignored rectangles, underlines and the size of text.
- **Fix.** An accounting format's currency stays with its amount, and an underlined `+` is `±`. Bars and filled boxes, text below 2 pt, and lines that a merged cell joins across a rule are marked. The corpus was not counted again.
- **Open.** A centered cell that spans columns without borders goes to the middle one. A short text box is spliced into the lines beside it, and tight LaTeX columns of prose can join. Colors, and the shading of a DOCX cell, are dropped. A price such as `KSh 100` counts as no value, so its table's next page has no header.
- **Test.** `tests/pages/test_pdf_text.py`. `test_meaning_of_a_layout_arrives_or_is_marked` is expected to fail.
