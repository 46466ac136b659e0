# Text in a font with a predefined CMap was dropped

- **Found by.** An independent tester of the documents (a model).
- **How it showed.** "At most 0.5 L/ha" was missing from a page, without a message.
- **Cause.** PDF.js had no CMaps, and gives no glyphs for a font that fails.
- **Fix.** The reader supplies the CMaps whose codes are Unicode. Glyphs of any other failed or unmapped font become `[unreadable: characters]`. ZapfDingbats' check mark, which read as "3", is mapped too.
- **Cost.** With `poppler-data`, the command could read older East Asian encodings, which are now marked.
- **Test.** `unicode-cmap`, `other-cmap`, `unmapped-font` and `dingbat` in `tests/pages/test_pdf_text.py`.
