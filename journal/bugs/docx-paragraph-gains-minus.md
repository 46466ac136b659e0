# A DOCX paragraph gained a minus sign, and steps lost their numbers

- **Found by.** An independent tester of the documents (a model). The manual admitted the lost numbers.
- **How it showed.** A paragraph whose bullet was switched off read "- 4 °C". Every numbered step began with "-", so "repeat step 3" could not be resolved.
- **Cause.** The reader wrote a dash for any `numPr`, and did not read the list definitions.
- **Fix.** `docx_numbering.js` computes each label. A bullet is "•", because a real dash before "4 °C" has the same fault. A label that ends with a digit gets ")" before a number.
- **Cost.** Numbers in words, such as "First", become digits.
- **Test.** `bullets` and `numbered-steps` in `tests/pages/test_docx_text.py`.
