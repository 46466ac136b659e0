# A passage that started inside struck-out text had no mark

- **Found by.** An independent tester of the documents (a model).
- **How it showed.** A cancelled dose was served as valid, and a row was cut at "max.".
- **Cause.** Passages ended at any full stop.
- **Fix.** The mark is closed and opened again. A passage ends between rows, and not next to a digit if it can end elsewhere.
- **Cost.** None.
- **Test.** `StruckOutTextIsMarkedInEachPassage`, and `LongTableKeepsItsCaptionHeaderAndWholeRows`.
