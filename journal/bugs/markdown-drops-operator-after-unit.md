# The chat page removed a multiplication sign after a unit

- **Found by.** An independent tester (a model).
- **How it showed.** `5 kg *2 + 3 kg* 4` was shown as `5 kg 2 + 3 kg 4`, partly in italics.
- **Cause.** [The earlier fix](markdown-drops-signs.md) took an asterisk after a space for an operator only if a number preceded that space.
- **Fix.** A single asterisk before a number is one too, if any text precedes it on its line. An independent tester of that fix (a model) found that `5 kg *-2` and `5 kg *n` still lost theirs, so a single asterisk after a number and one word is now an operator if the text up to the next asterisk has a digit. Without that last condition, another tester saw `Step 2 is *not* optional` lose its italics.
- **Cost.** Italics that start with a number inside a line, as in `use *5 kg*`, or that contain one and follow a quantity, as in `5 kg *on day 2*`, show their asterisks. Bold text is unchanged. Without a digit between the asterisks, as in `5 kg *n + x* m`, nothing tells operators from italics, and the text is rendered as Markdown defines it.
- **Test.** `tests/pages/test_markdown.py`, `test_constructs_become_elements_and_quantities_and_html_stay_text`.
