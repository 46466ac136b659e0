# Two neighboring cells of a PDF became one number

- **Found by.** An independent tester of the documents (a model).
- **How it showed.** `Maize | 1 | 200` became `Maize | | 1 200`, and a default HTML table lost its columns.
- **Cause.** Words under one font size apart were joined, and the readers saw no borders.
- **Fix.** A border, a wide gap, or a gap without a space glyph that other rows share ends a cell. Cells that touch are split where other rows both end and start a text, and digits with only half of that evidence are marked.
- **Without other rows.** Splitting at every new text object was rejected, because a bold digit, a strike, and a dash in Word start one too. In a table's row, two digits in one font and color with the text's only new object
  between them are marked, unless another row has a text across that position. Words that touch still arrive joined, as the page shows them.
- **Cost.** See [one-document-reader.md](../one-document-reader.md).
- **Test.** `touching-cells`, the HTML cases and the generated tables in `tests/pages/test_pdf_text.py`, and `test_touching_cells_without_other_evidence_are_marked`.
