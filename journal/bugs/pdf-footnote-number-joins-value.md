# A note's raised mark joined the value after it

- **Found by.** An independent tester of the documents (a model).
- **How it showed.** "¹200 L" became "1200 L". An exponent with an en dash became a range, and "LD₅₀300" one number.
- **Cause.** Digits were separated only where the text rose, and only after three kinds of sign.
- **Fix.** `formatRuns` delimits every raised or lowered text that could join a number. A mark that also starts a note of the page becomes `[footnote 1]`.
- **Cost.** A note's mark whose note is on another page reads as an exponent, as in `14^1`.
- **Test.** The HTML cases in `tests/pages/test_pdf_text.py`.
