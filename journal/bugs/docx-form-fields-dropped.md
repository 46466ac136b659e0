# The choices of a DOCX form were dropped

- **Found by.** An independent tester of the documents (a model), with a file from LibreOffice.
- **How it showed.** "Dose: 50" lost the unit from its drop-down list, and check boxes vanished.
- **Cause.** These values are attributes, and the reader read only text.
- **Fix.** `docx_fields.js` gives the choice and ☐ or ☒, leaves out instructions, and marks a field that stores no result. A content control whose text differs from its bound data is marked.
- **Cost.** None.
- **Test.** `form-fields`, `fields`, `unclosed-field` and `bound-controls` in `tests/pages/test_docx_text.py`.
