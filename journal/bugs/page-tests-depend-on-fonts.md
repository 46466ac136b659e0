# The tests of printed pages needed a font that no script installed

- **Found by.** A developer (a model), while making an expected failure strict.
- **How it showed.** With only the DejaVu fonts, four tests of PDF files that Chromium prints failed. Their lines wrapped elsewhere, and the reader gave needless marks or cells.
- **Cause.** Chromium only recommends `fonts-liberation`, and the scripts install no recommended packages.
- **Fix.** `scripts/packages/test.txt` lists both fonts. The tests pass with only those, and with TeX's and LibreOffice's fonts beside them.
- **Cost.** One more small package.
