# Formats from a DOCX style were lost

- **Found by.** An independent tester of the documents (a model), with a file from LibreOffice.
- **How it showed.** 10⁹ became "109", a cancelled 5 before a 2 became "52", and a withdrawn paragraph read as valid.
- **Cause.** The reader read only a run's own properties. It also took the value `off` for on.
- **Fix.** `docx_styles.js` resolves each property through the character style, the paragraph style, their ancestors and the defaults. A run property that it does not list gets a mark.
  If two kinds of style set a strike, the standard toggles it, and a program that overrides it shows the opposite, so that is marked too.
- **Cost.** A table style that strikes, hides or raises text is marked instead of applied.
- **Test.** `styles`, `conflicting-styles`, `table-style` and `switched-off` in `tests/pages/test_docx_text.py`.
