# A stricter validator put a correct coordinator in quarantine

- **Found by.** An independent tester of the fixes (a model), before the release of 0.6.0.
- **How it showed.** During an upgrade from 0.5.0, an answer with `f(x=1)` beside a tool `f` failed its audit, and the upgraded coordinator was blamed. `codedlm verify` rejected such a receipt of 0.5.0.
- **Cause.** The search for foreign calls applied to every request. It changes the finish reason, which two releases then computed differently.
- **Fix.** It applies only to a text bundle of version 4, which the model's digest covers and 0.5.0 refuses. Every new import of a chat model has that version.
- **Cost.** A stored model gets the search only by a new import.
- **Rejected.** A member of the stored answer format. Peers, continuations and the audit's second parse would each have needed the cluster version.
- **Test.** `AnswerTagsTest.EarlierBundleKeepsTheFinishReasonOfAForeignCall`.
