# Justified prose in a narrow column became table rows

- **Found by.** An independent tester of clients and documents (a model).
- **How it showed.** In a column of 5.5 cm, lines became `never | of | 2.5 | L`, some with a needless `[columns unclear]`. No number changed.
- **Cause.** A space that was stretched beyond 2.5 em, or that aligned with another by chance, ended a cell.
- **Fix.** A line is prose if it has single words at equal distances, continues a sentence, and ends at the margin of an ordinary line near it.
- **Limits.** A wide space between two numbers still ends a cell, so that they never join.
- **Cost.** A table's row of single words at equal distances, within a justified paragraph's margins, can read as prose. The time was not measured.
- **Test.** `test_narrow_justified_prose_has_no_cells` in `tests/pages/test_pdf_flow.py`.
