# The chat page gave a form's export value, and dropped typed text

- **Found by.** An independent tester of the documents (a model).
- **How it showed.** A list that showed 14 gave "2", and a typed dose was missing. Values followed the page, apart from their labels.
- **Cause.** The reader printed stored field values, and skipped other annotations.
- **Fix.** A field gives what it shows, at its position. Buttons give ☑ or ☐, and a field whose stored and painted values differ is marked. Typed text and comments are read.
- **Cost.** A field's name is given only if it has no printed label beside it.
- **Test.** `choice-field`, `radio-buttons`, `stale-field` and `typed-text` in `tests/pages/test_pdf_text.py`.
