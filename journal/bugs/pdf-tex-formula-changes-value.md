# A radical, a displayed fraction and a footnote after 10 changed their values

- **Found by.** An independent tester of clients and documents (a model).
- **How it showed.** From pdfLaTeX, `√(A + 4) + 2` became `A + 4 + 2`, a displayed 120/46 became two lines, and 10 with footnote 2 became `10^2`.
- **Cause.** The bar of a radical was dropped, a fraction needed text beside it, and anything raised after `10` was an exponent.
- **Fix.** The text under the bar is put in parentheses. A fraction alone on its line is joined if its bar is further below the numerator than an underline, which keeps a sum apart. An exponent gets a mark if it may be the only reference of a note.
- **Limits.** TeX's large brackets and operators arrive in pieces and are [marked](pdf-layout-changes-meaning.md#the-fourth-fix). Those of other programs are [an open case](pdf-layout-changes-meaning.md#open-cases).
- **Cost.** A true exponent gets a needless mark if a note of its page has the same number and no other reference. The time was not measured.
- **Test.** The first three tests of `tests/pages/test_pdf_flow.py`.
