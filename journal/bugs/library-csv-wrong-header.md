# Passages of a table had a wrong header, or none

- **Found by.** An independent tester of the documents (a model).
- **How it showed.** 250 g/ha was served under "Dose (kg/ha)", the header of the first table of a CSV file. Titles, wrapped headings and rows of units were lost too, and a long table of any other format had no header.
- **Cause.** The first line with two values was the header of a whole CSV file.
- **Fix.** `TableContext` follows the title and header of each table, for all formats. A row that may be a new header is repeated after the former one. A row that does not fit beside its header becomes `heading: value` lines.
  A first attempt took any line with a tab for a row, and repeated lines of prose. Such a table now needs four adjacent rows.
- **Cost.** Repeated headers make more passages. Documents of 0.5.0 must be added again, and the library commands name them.
- **Test.** `src/library/passage_test.cc`, and `tests/releases/test_library_readers.py`.
