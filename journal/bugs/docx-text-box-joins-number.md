# A DOCX text box joined the number before its anchor

- **Found by.** An independent tester of the documents (a model), with a file from LibreOffice.
- **How it showed.** "Applications per season: 2" and a box with "14 days" became "214 days".
- **Cause.** The reader inserted any unknown element's content where it stood.
- **Fix.** A floating box follows its paragraph, and one in the line becomes `[text box: 14]`. A floating number without words is marked, because only its position gives its meaning.
  Charts, diagrams, embedded files and unknown elements, which were dropped, are marked.
- **Cost.** A picture in the body, or a shape in front of the text, now causes a notice.
- **Test.** `text-box`, `objects`, `alternative` and `backdrop` in `tests/pages/test_docx_text.py`.
