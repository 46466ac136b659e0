# A short table row was shifted if only some rows had a leading pipe

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** Under the header `| Crop | N | P |` and the delimiter `---|---|---`, the cut-off row `| Rye | 120` showed 120
  under P.
- **Cause.** [The second fix of tables](mixed-pipes-shift-table-columns.md) compared a short row with the delimiter row only,
  although the header had shown that a leading pipe can be a border.
- **Fix.** If any row disagrees with the delimiter row about the leading border, a short row that starts with a pipe stays as
  written.
- **Cost.** In such a table, a row shows as text until its last cell starts.
- **Test.** `test_constructs_become_elements_and_quantities_and_html_stay_text`.
