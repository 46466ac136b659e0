# A row that a page break split left the next page without a header

- **Found by.** An independent tester of clients and documents (a model).
- **How it showed.** Page 1 said `Apply at any stage ... in the`, and page 2 had `field, but never during flowering` without its product or a header. A first dose in `L/ha` after a page of `kg/ha` also got no header.
- **Cause.** The rest of a row has no values, so it counted as the header of a new table. One value with a new unit counted as a heading such as `25 kg`.
- **Fix.** A first row that only continues phrases of the previous one is joined with it, on both pages, if a sentence continues. Otherwise both rows get `[rows unclear]`. A repeated header may lie between them. A single value in a column with units is no heading.
- **Wrong guess.** Lower case alone first counted as a continued sentence, which joined two rows of a table in lower case.
- **Limits.** The joined row is on two pages, so a citation can name either.
- **Cost.** A split row is in the prompt twice, and the rule [joined two whole rows](pdf-page-break-joins-two-rows.md) until that was fixed. The time was not measured.
- **Test.** `test_next_page_has_the_header_and_the_whole_row` and `test_rows_in_lower_case_are_never_joined` in `tests/pages/test_pdf_flow.py`.
