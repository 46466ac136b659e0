# Colors that carry a meaning were dropped

- **Found by.** An independent tester of the new readers (a model).
- **How it showed.** "Banned products are in red" came with a plain list. A crop calendar of shaded cells was an empty table from a DOCX file, and had one `[unreadable: picture]` in the wrong cell from a PDF.
- **Cause.** Both readers used a color only to find invisible text.
- **Fix.** `document_colors.js` names a color that sets something apart from its peers: words in a line, a line in the body's font, or cells in a table's body. A label encloses whole words, so it splits no number.
  Passages repeat nested labels, and a labelled number still counts as a value.
- **Rejected.** A notice for each color, which most clean files would get. Labels only where the text names a color, which needs a word list for each language, and misses a legend of swatches.
- **Wrong guess.** The first test for stripes never compared two rows, because it compared `undefined` with `false`. All clean files passed; a table without a header showed it.
- **Second fix.** Stripes, a whole bold line and a DOCX paragraph style were always taken for decoration. They now keep a color that the document names as in a legend (`gray: banned`, `en rojo`, `shaded rows`), in the page's four languages. `gray mold` is no legend. Such a DOCX file is formatted twice.
- **Limits.** Without such words, those three remain decoration. Shades of one hue have only two names.
- **Cost.** Colored code listings and slides get many labels: 8 of 45 manuals and slide decks had some. Clean files in seven of Word's table styles, with stripes, forms and links had none.
- **Test.** `test_estimated_layouts.py`, the colored cases of `test_printed_pages_arrive_whole` and of `test_each_construct_arrives_or_is_marked` for DOCX, and `SplitPageTest.NestedMarksAreRepeatedInEachPassage`.
