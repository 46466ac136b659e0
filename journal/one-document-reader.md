# One reader for PDF and DOCX files, which marks what it cannot read

## The problem

The chat page and `library add` each had a PDF reader and a DOCX reader. An independent tester (a model) found 17 ways in which they changed a value without a message, and in six of them
the two disagreed. The PDF readers took words from a text extractor (`pdftotext -bbox`, and `getTextContent` of PDF.js), which reports no borders, strikes, colors or order of painting. No rule on top of
those words could tell two cells from one number.

## Options

| Question | Option | Result |
|---|---|---|
| One reader | The page uploads the file | Breaks two promises: only text leaves the browser, and no coordinator parses a document. Not built |
| | C++ compiled to WebAssembly | Needs a second compiler in every build and `wasm-unsafe-eval` in the security policy, and PDF.js and poppler would still parse differently. Not built |
| | A JavaScript engine in the program | Debian 12 has no QuickJS, and Duktape cannot run PDF.js. Not built |
| | Two readers and one corpus | A corpus shows agreement only on its own files. Not built |
| | `library add` runs the page's scripts under Node.js | Chosen. The command already ran an outside program for a PDF. It deletes three C++ readers. The passages, the index and the replication stay in C++ |
| The PDF's content | PDF.js's text content | Omits layers, ActualText, lines and pictures, and swallows errors |
| | Its operator list, executed by `pdf_interpreter.js` | Chosen. It needs hooks in PDF.js's private modules, so the build refuses any version but 2.14 |
| Notices | A list that each reader fills | Can disagree with the text |
| | Derived from the marks in the text | Chosen |

## Results

`tests/support/pdf_generator.py` lays out tables with known values: with and without borders, with empty cells, cells of two lines, exponents, strikes, any alignment, and four rotations.

| Writer | Tables | With an unmarked change | With a mark |
|---|---|---|---|
| The generator's operators | 2,500 | 0 | 14 |
| Chromium | 1,000 | 0 | 6 |
| LibreOffice 7.4, from the same HTML | 300 | 5 | 11 |

The first two rows use seeds from 10,000, which guided no rule. LibreOffice's five have no borders and no padding, so that two cells touch: see [the bug](bugs/pdf-adjacent-cells-merge.md).
Of 240 damaged copies of each of four files (a flipped bit, a zeroed sector, a truncation), two gave other text without a message. Both had a flipped bit in a font's uncompressed widths, which no checksum covers.

## Cost

- The operator's computer needs `nodejs` instead of `poppler-utils`, and now for DOCX files too. The build needs `libjs-sax`.
- Each PDF or DOCX file takes about 0.5 s to start its reader, and up to eight are read at once. A manual of 69 pages took 3.1 s, and a map of 150,000 paths 4.3 s, on a loaded x86 server.
- Listings of code and indexes often get `[columns unclear]`.

## What failed

- A gap of a space's width separates cells in a default HTML table. It counts as a cell's end only if it has no space glyph and the other lines leave it free. Applied to TeX, which prints no space glyphs, that rule
  first turned prose into tables.
- Splitting at each stretched space made two justified columns one table.
- A cell that spans two rows, and is painted before the second, made that row look like several.
- Splitting touching text wherever another row starts a text cut a struck-out number from its successor. Texts must both end and start there.
- Object spread for each glyph was the largest part of the time, and searching a picture's neighbors without removing them from the index took over 100 s for the map.
