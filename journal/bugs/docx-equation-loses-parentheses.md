# A DOCX equation lost its parentheses

- **Found by.** An independent tester of the documents (a model).
- **How it showed.** (120-40)×2.2 became 120-40×2.2, and the cube root of 27 became √(327).
- **Cause.** The reader knew four parts of an equation, and concatenated the others.
- **Fix.** `docx_equations.js` has a rule for each structure of the standard, and marks any other element.
- **Cost.** Some parentheses are redundant.
- **Test.** `equations` in `tests/pages/test_docx_text.py`.
