# A passage had the header of the previous table

- **Found by.** An independent tester of the new readers (a model), before the release of 0.6.0.
- **How it showed.** Later passages of a table headed `100 L | 200 L` started with the previous table's `15 L | 20 L`. A Markdown table without spaces had no header, and a long `~~strike~~` lost its start.
- **Cause.** A row with values could be a header only if its corner matched or it had years. The packer knew only the readers' own bars and marks.
- **Fix.** A row after a caption or an empty row is also repeated if its values share a unit that the previous row lacks, or that of the table's own header. The packer knows both Markdown forms.
- **Cost.** A repeated row takes room in each passage.
- **Test.** `SplitPageTest.HeadingsThatAreQuantitiesAreRepeated` and `MarkdownKeepsItsHeaderAndItsStrike`.
