# `codedlm verify` accepted an export whose turns were removed or reordered

- **Found by.** An independent tester of the audits (a model).
- **How it showed.** The exit code was 0 for any selection and order of turns with valid receipts. In the code, an attachment or a passage could be removed too,
  `"attachments": []` let "spray at noon" pass for "Do not\nspray at noon", and a cut-off answer could have the outcome `stop`.
- **Cause.** The command searched each receipt's prompt for the turn's own texts, and compared nothing else with it.
- **Fix.** It builds each request's messages as the page does, renders them with the model's template, and requires the prompt to end with that text. What precedes the first question
  may have the operator's system prompt and a date, but no turn. Rendering was chosen over splitting the prompt at delimiters, because it also covers trimming, normalization and continuations.
- **Cost.** The rule for a chat's messages exists twice, in `conversation.js` and in `chat_export.cc`. The test compares them through real exports.
- **Test.** `tests/pages/test_export_verification.py`.
