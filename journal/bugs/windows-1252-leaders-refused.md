# The chat page refused a Windows-1252 file with a row of ellipses

- **Found by.** An independent tester of the documents (a model).
- **How it showed.** "maíz…………2,5" gave "The file's encoding is unknown". UTF-8 with one byte of Windows-1252 was accepted, and its "≥" garbled.
- **Cause.** Any four characters outside ASCII counted as another script, and only two-byte sequences as damaged UTF-8.
- **Fix.** Punctuation does not count. Both the page and `library add --encoding` refuse text with the misread UTF-8 of a sign.
- **Cost.** None.
- **Test.** `leaders.txt` and `mixed.txt` in `tests/pages/test_attachments.py`, and `RefusesTextThatMixesTwoEncodings`.
