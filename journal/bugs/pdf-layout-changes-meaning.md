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

## Open cases

Each is an expected failure in `tests/pages/test_estimated_layouts.py`. A rule for one of them would also match an ordinary layout, or would need a measurement that the readers lack.

| Case | What arrives |
|---|---|
| `left-aligned-merged-number` | The number in its first cell only |
| `heading-alone-in-its-line` | A title above the table |
| `nested-fraction` | Cells, as in `1/2; 3` |
| `fraction-of-words` | Two lines, as for an underlined heading, unless TeX set it |
| `empty-column-before-text` | Two tables, of which the second lacks the names of the rows |
| `incomplete-header-above-text` | The headings without their empty column |
| `next-page-without-numbers` | No header, because the first row looks like one |
| `stripes-without-a-legend` | No color |
| `overflow-in-bold-type` | The hidden word too |
| `shading-as-a-quantity`, `nested-bullets-in-two-colors` | Needless color labels |
| `sections-below-a-letterhead` | A row with a needless mark |
