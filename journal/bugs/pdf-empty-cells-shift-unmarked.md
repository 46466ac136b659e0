# Values of a PDF table moved to other columns without a mark

- **Found by.** An independent tester of the documents (a model).
- **How it showed.** `Beans | | 60 | 30` became `Beans | 60 | 30` if no row was full, if the rows were tall, or on a second page.
- **Cause.** The columns came from the longest rows of one page, a table ended at three font sizes, and only shorter rows were marked.
- **Fix.** The columns come from the borders, or else from all rows, those of the previous page included. A row with a cell in no certain column is marked. The header is repeated on the next page.
- **Cost.** See [one-document-reader.md](../one-document-reader.md).
- **Test.** `sparse`, `tall-rows`, `second-page`, `shifted-second-page` and the generated tables in `tests/pages/test_pdf_text.py`.
