# Some layouts changed a document's meaning without a mark

- **Found by.** An independent tester of the new readers (a model), before the release of 0.6.0.
- **How it showed.** 37 of 136 files, mostly of difficult layouts from Writer, Calc, Chromium and LaTeX, changed silently. Two causes have [their](pdf-next-page-gets-wrong-header.md) [own](library-numeric-header-replaced.md) files.
- **Cause.** A PDF has only positions, so the reader infers cells and flows, and it ignored rectangles, underlines and the size of text.
- **Fix.** An accounting format's currency stays with its amount, and an underlined `+` is `±`. Bars and filled boxes, text below 2 pt, and lines that a merged cell joins across a rule are marked.
- **Test.** `tests/pages/test_pdf_text.py`.

## The second fix

A developer (a model) made 92 files with known values in python-docx, openpyxl, LibreOffice 7.4, pdfLaTeX, ReportLab and Chromium. Colors have [their own file](document-colors-dropped.md).

| Layout | Before | Rule now |
|---|---|---|
| A text box or margin note beside a paragraph | Its lines alternated with the paragraph's, as cells | It follows the sentence as `[text box: ...]` if that sentence flows around it, or if it is not painted in the order of a row |
| Columns with a gutter of one em | Both lines became one | Where the content returns to the next line, anything further along that line is another cell |
| A wide space after a sentence in TeX | It became a cell's end | It may be three times as wide as the line's other spaces |
| A centered cell over several columns, without borders | Its text went to the middle column | A cell beside an empty one that lacks its column's alignment gets `[columns unclear]` |
| A centered cell over several rows, without borders | Two rows became one, and the third lacked the value | A cell between two baselines, or values of one column with other cells painted between them, get `[rows unclear]` |
| `KSh 100`, `R$ 1,50`, `max. 2 L` | The row counted as a header. The next page got none, and an empty column there vanished | A currency precedes a value, and so does any word that also precedes a number in the table's other rows |
| A number that its narrow cell wraps | `654.6; 0 L` for `654.60 L` | The mark depends on the width of the next digit, and not on half an em |

| Check | Before | After |
|---|---|---|
| The 92 files: read differently now, each for a change that had no mark or a misplaced one | | 37 |
| Their 32 clean files: with a mark or a label | 0 | 0 |
| 300 generated tables, printed by LibreOffice's web layout, which breaks words: with an unmarked change other than a broken word | 29 | 7 |
| 1,200 generated tables from operators and Chromium: unmarked changes, and tables with a mark | 0, 10 | 0, 13 |
| 45 manuals and slide decks from Debian's packages, 449 pages: marks of unclear rows or columns | 203 | 209 |

The seven are four exponents that wrap after their sign, and three headers without borders and padding. Seeds start at 20,000. They guided the rule for wrapped numbers.

- **Wrong guesses.** Any gap that three lines share was first taken for a column, which turned tables of contents into tables and made the end of a justified line a text box. A general pattern for currencies would also match the headings `NPK 15` and `FY 2024`, so they are a list.
- **Cost.** About 15% more time: 28 s instead of 24 s for four manuals of 940 pages, on one core of a loaded x86 server.

## The third fix

Four layouts had remained as expected failures in `tests/pages/test_estimated_layouts.py`, where they now pass.

| Layout | Rule now |
|---|---|
| Touching words of two cells | A word of a table's row gets a mark where it continues in another text object of the same format, unless another row has text across that position |
| A merged cell that is aligned like a single one | A phrase without a number beside an empty cell gets `[columns unclear]`, if the full rows have values in both columns |
| A color that looks like stripes or a heading | [A legend keeps it](document-colors-dropped.md) |
| A slight overflow in a DOCX file | [The reader wraps the text](docx-clipped-text-served.md) |

- **Wrong guess.** Any phrase among values was first taken for a merged cell. `at most 9 kg` beside an empty cell then marked 21 of 250 generated tables, where the test allows 5.
- **Cost.** Two new marks in the 300 generated tables and 45 manuals: one for two headings that did touch, and a needless one in `3rd`.
- **Limits.** A merged number at the top or left of its span, without borders, prints exactly like one cell beside empty ones, and arrives so; A text box of under three words stays a cell of its line. A tabbed value that wraps to the left margin joins its label. Word itself was not available.

## The fourth fix

Each round of new rules had caused regressions, so this one only marks a layout, or keeps an empty column that the page shows.

| Layout | Before | Now |
|---|---|---|
| Two bordered blocks with the same rows, painted row by row | Two tables, the second without the names of its rows | One table with the empty column. This was [undone](pdf-joined-tables-lose-context.md) |
| A borderless header that omits one column of the grid below it | The headings moved left | It keeps the empty column |
| A page's first row without numbers | It read as a new header | `[columns unclear]`, if it has the format of the previous page's body, and that page's header has another |
| A heading alone in its line | It read as a title | `[columns unclear]`, if it has the header's font and is aligned with later columns |
| A fraction within a fraction | `y = ^2`, or `2/3` for a half over 3 | `[unreadable: nested fraction]`, unless both are joined |
| A lone fraction of words, not from TeX | Two lines | `[unreadable: fraction or underline]`, if the bar is lower than an underline |
| TeX's large brackets, sums and integrals | `2 3 + 4`, with the brackets in the line above | `[unreadable: large symbol]` |
| The square of a cube root | `(8)^(1/3)^2` | `((8)^(1/3))^2` |
| Bold DOCX text in a fixed height | Measured as regular type | Measured with the bold widths |
| A repeating decimal in a table's row, and `shading: 40%` | A needless mark, and needless labels | Neither |

- **Check.** The text of 543 earlier files was compared, 45 manuals among them. Ten changed, each for one of these layouts. No file that had been read correctly gained a mark.
- **Wrong guesses.** The mark for a page's first row first applied to tables in one format too, and hit three pages of a manual's table that has no header. A rule of a narrow table counted as an inner bar, because rounding made it narrower than the next.
- **Cost.** A table of text that continues without its bold or shaded header has a mark on its second page, and none on later ones. A signature above a line of exactly its width, with a centered title below, gets a needless mark. A paper with many large brackets has a mark for each.
- **Test.** `tests/pages/test_estimated_layouts.py`, and the tests of roots, brackets and overlines in `tests/pages/test_pdf_flow.py`.

## Open cases

Each is an expected failure in `tests/pages/test_estimated_layouts.py`. A rule or a mark for one of them would also match an ordinary layout.

| Case | What arrives | The ordinary layout |
|---|---|---|
| `left-aligned-merged-number` | The number in its first cell only | An empty cell, which has the same bytes |
| `next-page-without-numbers` | No header, if that has the format of the body | A table without a header |
| `borderless-table-beside-a-grid` | One table, without the gap | A table with partial borders |
| `short-columns-with-plain-headings` | One row of two cells, each with its heading and text | A row of two cells |
| `stacked-symbols-outside-tex` | Cells, as in `5; 2` | A cell of two lines |
| `empty-column-before-text` | Two tables | Two tables side by side |
| `next-page-that-starts-with-capitalized-words` | A row as the header | A new table with a plain header |
| `borderless-table-below-a-wider-one` | The empty columns of the previous table | Rows after a subheading |
| `text-box-of-two-words` | A cell in each line of the paragraph | A column of short cells |
| `tabbed-value-that-wraps-to-the-margin` | The value's second line in its label | A label of two lines |
| `fraction-of-words` | Two lines | A signature above its title |
| `two-borderless-headings-above-three-columns` | No empty column | A title with a date |
| `merged-borderless-heading-above-a-grid` | The heading in one column only | An empty heading beside it |
| `overflow-in-narrow-bold-type` | Text that is slightly too wide for a fixed row height, without a mark | A row that just fits |
| `page-number-directly-below-a-grid` | A needless mark | A total without a label |
| `title-in-the-second-column` | A needless mark | A heading of that column |
| `red-first-row` | No color | A red header |
| `stripes-without-a-legend` | No color | Decorative stripes |
| `nested-bullets-in-two-colors` | Needless color labels | Dots whose colors give a status |
| `sections-below-a-letterhead` | A row with a needless mark | Cells below their header |
