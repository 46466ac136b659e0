# A row whose outer pipes differed from the table's was shifted

- **Found by.** An independent tester of the chat page's fixes (a model).
- **How it showed.** After `---|---|---`, the short row `| Rye | 120 |` showed 120 one column too far right.
- **Cause.** The fix of [chat-table-shifts-columns](chat-table-shifts-columns.md) decided by the delimiter row alone whether a
  leading pipe is a border.
- **Fix.** It is a border if the row then has every column. A shorter row follows the delimiter row only if both end alike, and
  otherwise stays as written.
- **Cost.** A row that is still streaming can show as text until its last cell starts.
- **Test.** `tests/pages/test_markdown.py`, `test_constructs_become_elements_and_quantities_and_html_stay_text`.
