# A page's first row without numbers replaced a plain header

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** Page 2 of a table of numbers started with `Paraquat | banned | none`, and the later pages got that row as their header.
- **Cause.** Such a row was marked only if the header had a format of its own.
- **Fix.** It is also marked in a table of values if a cell starts with a small letter or a dash where the heading has a capital. Later pages repeat it with the mark.
- **Wrong guess.** Marking every such row hit 15 clean generated tables that start a page with a header of their own.
- **Open.** `Paraquat | Banned` prints like such a header (`next-page-that-starts-with-capitalized-words`).
- **Cost.** A needless mark for a new plain header with a heading such as `kg/ha`, if it starts a page in the columns of the previous table.
- **Test.** `next-page-after-a-plain-header` and `next-page-with-another-plain-header` in `tests/pages/test_estimated_layouts.py`.
