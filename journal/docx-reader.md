# The DOCX reader lists what it understands

**Problem.** The reader printed the text of any element that it did not know, and ignored its attributes. Each fix added the formats of one more file, and testers then
found eight further ways to change a dose without a message.

| Option | Result |
|---|---|
| Add the missing formats | Tried once before. The next file had others |
| Convert with LibreOffice or pandoc | Not built: neither runs in the chat page |
| List the elements and run formats that are read or harmless, and mark the rest | Chosen |

**Checks.** All with LibreOffice 7.4. Word itself was not available.

- 171 files from the test data of pandoc, mammoth and docx2python, of which 53 name Word as their program, were all read. Their words and numbers were compared with LibreOffice's PDF of each.
  The differences that were examined were comments, equations, tracked changes, marked objects and words that the PDF breaks. Two long files were not examined word by word.
- 500 seeds of `tests/support/docx_generator.py` gave exactly the expected text, without a mark. 40 did so again after LibreOffice had saved them.
- Files from pandoc, from a web page in LibreOffice, and from python-docx with each of its 100 table styles had no mark and no changed value.

**Wrong guesses.**

- The first round trips through LibreOffice differed in most files. It flattens the formats in a merge field's result, gave references the wrong footnote when a file had unused ones,
  and wrote invalid XML for some content controls. The 40 files above leave those out, and smart tags too.
- Any `framePr` was taken for a positioned frame, but Pages writes an empty one on ordinary paragraphs.
- A header that only later pages show cannot be left out, because a file does not store its page breaks. It is labelled instead.

**Not computed.** The reader does no layout, and [estimates](bugs/docx-clipped-text-served.md) what a fixed height cuts off. Text in the format "all caps" arrives as it was typed, which keeps mg apart from Mg.
