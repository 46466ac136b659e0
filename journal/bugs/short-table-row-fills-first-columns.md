# A table's row with too few cells filled the first columns

- **Found by.** An independent tester of the documents (a model), by reading.
- **How it showed.** Under the headers `N` and `P`, the chat page showed the row `|5|` under `N`, although the model may have left out either cell.
- **Cause.** [The check of a row's cells](chat-table-shifts-columns.md) rejected only a surplus.
- **Fix.** A row with any other number of cells than its header stays text.
- **Cost.** A row is text until its last cell starts to arrive.
- **Test.** `test_constructs_become_elements_and_quantities_and_html_stay_text`.
