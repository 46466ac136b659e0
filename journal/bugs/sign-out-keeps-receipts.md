# Signing out left every question and answer in the browser

- **Found by.** An independent tester of the documents (a model), at 0813c3b3.
- **How it showed.** After "Sign out", a new tab without a key read whole prompts, with attachments, from the receipts in IndexedDB.
- **Cause.** Signing out cleared only `localStorage`.
- **Fix.** Signing out and each load of a page delete every receipt that no stored chat has. That also removes those which 0.5.0 has left.
- **Cost.** A receipt lasts only as long as its chat.
- **Test.** `test_sign_out_deletes_the_receipts`.
