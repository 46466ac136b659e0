# A page break joined two whole rows

- **Found by.** An independent tester of the document readers' latest fixes (a model), before the release of 0.6.0.
- **How it showed.** `Coffee | Leaf rust | Bordeaux mixture` and the next page's `| Berry borer | chlorpyrifos` became one row with a tank mix, without a mark. In upper case, both rows got a false mark.
- **Cause.** The [fix for split rows](pdf-split-row-loses-header.md) joined all cells if any one started in lower case.
- **Fix.** Every cell with text must continue a sentence, and its line on the previous page must have had no room for the next word. A row of several cells is a row of its own if one had room, none continues, and an earlier row has an empty first cell. Anything between is marked.
- **Limits.** The first example is now marked, although its rows are whole. Room is known only in a table with borders.
- **Cost.** Some whole rows at a page break get a needless mark. The time was not measured.
- **Test.** `test_whole_row_with_an_empty_first_cell_is_not_joined` in `tests/pages/test_pdf_flow.py`.
