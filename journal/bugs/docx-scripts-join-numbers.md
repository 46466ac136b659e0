# Raised and lowered DOCX text joined its neighbors

- **Found by.** An independent tester of the documents (a model), with a file from LibreOffice.
- **How it showed.** 10⁻⁶ with an en dash became the range "10–6". A lowered 50 before 300 became "LD50300", and 1½ became "1^1/2".
- **Cause.** The reader marked raised text only if it began like a number, and ignored lowered text.
- **Fix.** It uses `formatRuns`, as the PDF reader does. It also reads an underlined + as ±, and marks white text on white, and digits of very different sizes that touch.
- **Cost.** None.
- **Test.** `scripts`, `underlined-sign`, `small-digit`, `white-digit` and `drop-cap` in `tests/pages/test_docx_text.py`.
