# Exemptions for ordinary layouts let changed values pass without a mark

- **Found by.** An independent tester of the document readers' latest fixes (a model), before the release of 0.6.0, with files from LibreOffice, pdfLaTeX and python-docx.
- **Cause.** Each exemption that removed a [false mark](documents-false-marks.md), a [discarded grid](pdf-neighbor-text-discards-grid.md) or a [joined row](pdf-page-break-joins-two-rows.md) also matched a layout that needs the rule.
- **Fix.** Each is narrower:

| How it showed | The exemption now |
|---|---|
| An empty column cut a table in two, and `5.6` lost its plot. Words in boxes were repeated as cells | Needs a gap of over 9 pt, and text in the first column of the right table |
| The header `Dose: L/ha`, `Wait: days` left its columns | Does not apply to a complete line above values |
| One note beside a table cost the next page its header | Does not count the notes as a column of the next page |
| A row that a page break split between two paragraphs became two rows | Needs an earlier row with an empty first cell |
| The dose beside the second of two products applied to both | Needs a first cell in the row itself |
| `Never` and `Ask`, each across two columns, counted as units | Needs units without a gap after the first |
| `Neem oil` above `potassium soap` became one product in a DOCX cell | Needs three words in the second line |
| Yield over an area in `m^2` lost its fraction bar | Needs TeX's distance for one part, since an exponent moves the other |

- **Cost.** Needless marks return for a row of units with a gap, for a bottom-aligned row of two lines beside a merged first cell, and for the first row with an empty first cell if it starts a page. `Spray every` above `other day` gets a `;` beside a cell with an empty last paragraph. These last two layouts are expected failures in `test_whole_row_with_an_empty_first_cell_is_not_joined` and `test_phrase_with_a_second_line_of_two_words_gets_no_separator`. Two tables side by side are one if the right one starts with a column of numbers. Among the generated files and 45 manuals of the earlier checks, only the slide with words in boxes reads differently.
- **Limits.** [Some layouts stay ambiguous](pdf-layout-changes-meaning.md#open-cases).
- **Test.** The cases from `format_sheet` in `tests/pages/test_pdf_graphics.py`, `lines-in-cells`, `merged-cells-below-the-header`, `test_row_that_is_split_between_paragraphs_is_marked`, `test_next_page_has_the_header_of_a_table_with_a_note` and `test_underlined_words_are_no_numerator`.
