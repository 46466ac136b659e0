# The readers of DOCX and PDF files changed values

- **Found by.** An independent tester of the documents (a model), with a bulletin that LibreOffice had saved in both formats.
- **How it showed.** By the DOCX reader's rules, 10⁹ became "109", a struck-out 5 before a 2 became "52", and "µg" in the font Symbol became "mg". A PDF's table lost its empty cells, so
  a dose moved to another column, and the cells 1 and 200 became "1 200". The library accepted a scan with a scanner's stamp as text, and a CSV file's later passages had no header.
- **Cause.** The tests had only files that the author had built. LibreOffice writes an exponent from a web page with `w:position`, not `w:vertAlign`.
- **Fix.** The DOCX readers know those three formats. The PDF readers separate cells, restore an empty one only where every cell of the row overlaps exactly one column, and mark other short rows.
  Choosing the nearest column was rejected: in the bulletin, a left-aligned value lay within 1 pt of the middle between two centered headings.
- **Cost.** Some lines that are no table, such as a running head with its page number, get a `|`.
- **Test.** `tests/pages/test_document_text.py`, and `EachPassageHasTheHeaderAndWholeRows`.
