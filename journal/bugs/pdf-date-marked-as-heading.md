# A date above a table got a needless mark

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** `12 May 2026` above the last column of a borderless table had `[columns unclear]`.
- **Cause.** A regression: any line that was aligned with a later column, in the header's font, could be its heading.
- **Fix.** A date is no such heading.
- **Open.** A title that starts with the second column prints like a heading of that column, and keeps the mark (`title-in-the-second-column`).
- **Cost.** A date that does head only some columns reads as a title.
- **Test.** `date-above-the-last-column` in `tests/pages/test_estimated_layouts.py`.
