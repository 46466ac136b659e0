# Text that a DOCX row or text box cuts off arrived without a mark

- **Found by.** The developer of the reader (a model), who listed it as a known issue.
- **How it showed.** A row of 12 pt showed `2 L`, and the model also got the `9 L` below it. A line that was anchored in an empty paragraph counted as a rule, even over a value.
- **Cause.** The reader does no layout.
- **Fix.** `docx_clipping.js` computes a lower bound of the text's height, with characters of 0.4 em and single spacing, and marks text whose last line is below its box. A line is a rule only within 24 pt of its paragraph's top.
- **Limit.** Text that overflows by less than that estimate's error, about a fifth of a wrapped line's width, arrives whole and unmarked. A typical width instead would warn about text that fits.
- **Cost.** None.
- **Test.** The cases `fixed-heights` and `drawn-lines` in `tests/pages/test_docx_text.py`.
