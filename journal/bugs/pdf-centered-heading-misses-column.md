# A short heading over two columns reached only one

- **Found by.** An independent tester of clients and documents (a model), as a lead.
- **How it showed.** In a booktabs table, `N` over `Minimum dose` and `Max` labelled only the first.
- **Cause.** A heading belonged to the columns whose text it overlaps.
- **Fix.** An upper heading that is not aligned with those columns gets the free columns on which it is centered, or else `[columns unclear]`.
- **Limits.** A heading alone in its line is [marked](pdf-layout-changes-meaning.md#the-fourth-fix) if it is aligned with later columns.
- **Cost.** An upper heading that fits no span of columns, or several, gets a mark even if a person can place it. The time was not measured.
- **Test.** `test_centered_heading_reaches_each_of_its_columns` in `tests/pages/test_pdf_flow.py`.
