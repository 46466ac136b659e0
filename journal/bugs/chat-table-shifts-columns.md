# A number in a table stood under the wrong header

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** In a table without outer pipes, a row with a blank first cell moved one column to the left.
- **Cause.** The renderer took every leading pipe for a border, and did not compare the numbers of cells.
- **Fix.** The delimiter row decides whether rows have a border. A header with another number of cells stays text, and so does a
  row with too many.
- **Cost.** None.
- **Test.** `tests/pages/test_markdown.py`, `test_constructs_become_elements_and_quantities_and_html_stay_text`.
