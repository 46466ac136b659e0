# The chat page removed signs and operators

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** `+ 35` and `- 20` became the same bullet, `> ₹500` lost its sign, and `\frac{1}{2}*3*x` its asterisks.
- **Cause.** The renderer removed markers except in a list of known cases.
- **Fix.** Bullets and quotations always show their markers. Emphasis needs white space or punctuation around it, and `# of
  plants` is no heading.
- **Rejected or wrong.** A longer list of exceptions would still lose `+ VAT` or `> five`.
- **Cost.** A list shows the model's `-` or `*` instead of a disc, and a list inside a quotation stays text.
- **Test.** `tests/pages/test_markdown.py`, `test_signs_and_operators_of_quantities_are_kept`.
