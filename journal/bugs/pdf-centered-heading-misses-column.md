# A short heading over two columns reached only one

- **Found by.** An independent tester of clients and documents (a model), as a lead.
- **How it showed.** In a booktabs table, `N` over `Minimum dose` and `Max` labelled only the first.
- **Cause.** A heading belonged to the columns whose text it overlaps.
- **Fix.** An upper heading that is not aligned with those columns gets the free columns on which it is centered, or else `[columns unclear]`.
- **Limits.** A heading alone in its line reads as the title of the whole table.
- **Test.** `test_centered_heading_reaches_each_of_its_columns` in `tests/pages/test_pdf_flow.py`.
