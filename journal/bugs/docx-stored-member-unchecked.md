# A bit flip in an uncompressed DOCX file changed its text

- **Found by.** A developer (a model), while writing a mutation test for the reader.
- **How it showed.** A flipped bit in a stored member gave other text without a message.
- **Cause.** The CRC was checked by the decompressor, which a stored member bypassed.
- **Fix.** Such a member is wrapped in deflate's stored blocks, and takes the same path.
- **Cost.** None.
- **Test.** `test_damaged_archive_is_refused_or_marked`. `test_mutated_markup_is_read_without_an_internal_error` mutates the XML.
