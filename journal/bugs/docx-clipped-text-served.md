# Text that a DOCX row or text box cuts off arrived without a mark

- **Found by.** The developer of the reader (a model), who listed it as a known issue.
- **How it showed.** A row of 12 pt showed `2 L`, and the model also got the `9 L` below it. A line that was anchored in an empty paragraph counted as a rule, even over a value.
- **Cause.** The reader does no layout.
- **Fix.** `docx_clipping.js` computes a lower bound of the text's height, with characters of 0.4 em and single spacing, and marks text whose last line is below its box. A line is a rule only within 24 pt of its paragraph's top.
- **Second fix.** That bound missed most overflows of one line. The reader now wraps words with the widths of Calibri, Arial, Times or Courier, within the cell's margins. In 600 generated rows that were 60 to 120% full, LibreOffice 7.4 hid the last word of 228. The first version missed 217 of them, and the second misses 12. It marks 5 rows whose last word is visible, where the first marked none.
- **Limit.** Bold type, other fonts, kerning and the space between paragraphs are not measured, so text that overflows by a few percent can arrive whole and unmarked.
- **Cost.** None.
- **Test.** The cases `fixed-heights` and `drawn-lines` in `tests/pages/test_docx_text.py`, and `slight-overflow` in `test_estimated_layouts.py`.
