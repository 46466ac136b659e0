# Ordinary documents got marks, color labels and separators

- **Found by.** An independent tester of the document readers' latest fixes (a model), before the release of 0.6.0.
- **How it showed.** An invoice's total row, a row of units, and a bottom-aligned row with a cell of two lines were marked as unclear. A bold `2–3` in a bitmap font, and each `m^2` below the affiliations `1,2`, were marked as unreadable. `in green coffee` labeled every stripe. An empty paragraph in a DOCX cell put `;` into the phrase of the next cell.
- **Cause.** Each of the rules that had just been added for a misread layout also matched an ordinary one.
- **Fix.** A label directly before the only value of its row, and units below the header, replace no values. A value on the baseline of its row's other single lines belongs to the row. Code 21 is a dash if it is as wide as a digit. A list of notes refers to each. A color before one of a list of farming nouns is no legend. Lines that form one phrase are not paired with an empty line.
- **Limits.** The nouns are a list, and English only: any other word may be a legend's verb, and a lost legend is worse than a needless label. `Transport | | free | 0` keeps its mark, since a merged cell looks the same.
- **Cost.** Each exemption can hide a real change. [Some did](documents-exemptions-hide-changes.md). The time was not measured.
- **Test.** `test_similar_layout_without_that_meaning_has_no_label`, `test_graphics_keep_their_meaning`, `test_exponent_that_may_be_the_only_reference_of_a_note_is_marked`, and the case `lines-in-cells` of `tests/pages/test_docx_text.py`.
