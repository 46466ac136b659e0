# A red first or last row of a table lost its color

- **Found by.** An independent tester of clients and documents (a model), as a lead.
- **How it showed.** A table without a header, with red first and last rows, arrived plain.
- **Cause.** The first row counted as a header, and a last row in the header's hue as a total.
- **Fix.** Red is never the color of a total. A first row keeps red text that a legend names or a later row shares.
- **Limits.** A single red first row without values or a legend still counts as a header, which is [an open case](pdf-layout-changes-meaning.md#open-cases).
- **Cost.** A total in red, and a red header above a red row, get a label that may be needless. The time was not measured.
- **Test.** `test_red_first_and_last_rows_keep_their_color` in `tests/pages/test_pdf_flow.py`.
