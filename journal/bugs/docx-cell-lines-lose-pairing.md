# A value beside the first of a DOCX cell's two lines applied to both

- **Found by.** An independent tester of clients and documents (a model).
- **How it showed.** `80` and an empty line, beside `Urea` and `DAP`, became `Urea DAP | 80`.
- **Cause.** The empty lines at the end of a cell were dropped before the lines were paired.
- **Fix.** They stay if another cell of the row has text in as many lines: `Urea; DAP | 80;`.
- **Limits.** Without the empty line, the value is that of the whole row.
- **Cost.** A stray empty line can add a needless `;`. [It split a phrase](documents-false-marks.md) until that was fixed. The time was not measured.
- **Test.** The case `lines-in-cells` in `tests/pages/test_docx_text.py`.
