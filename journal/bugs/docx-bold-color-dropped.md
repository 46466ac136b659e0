# A list item in bold red lost its color

- **Found by.** An independent tester of clients and documents (a model).
- **How it showed.** "Products in red are banned" came with a plain `• Paraquat`.
- **Cause.** A whole bold paragraph counted as a heading.
- **Fix.** A list's item is no heading unless it has an outline level. [A legend](document-colors-dropped.md) also keeps the color.
- **Limits.** A colored heading that is numbered without an outline level gets a needless label.
- **Cost.** A label lengthens the prompt by a few tokens for each bold, colored item. The time was not measured.
- **Test.** The case `bold-colored-item` in `tests/pages/test_docx_text.py`.
