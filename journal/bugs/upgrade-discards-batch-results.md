# An upgrade replaced a batch's stored answers with errors

- **Found by.** An independent tester of upgrades (a model), who tested the fix of [upgraded-batch-mixes-models](upgraded-batch-mixes-models.md).
- **How it showed.** A batch of 0.5.0 had 63 answers at the upgrade, and the model stayed. Ten of those lines had a member that 0.6.0 refuses, and their requests had expired. They ended as 400s, and their answers were gone.
- **Cause.** The first new result deleted all answers without a `model_digest`, whatever their model was.
- **Fix.** The runner gives such a batch the station's model at its first tick, also during a drain. It deletes the results only if an answer's `system_fingerprint` names another model.
- **Cost.** One scan of the batch's answers.
- **Open.** Responses and Messages name no fingerprint, so such a batch keeps two models' answers if the model changed under 0.5.0, as it would have there. `KnownIssueResponsesAndMessagesOfAnotherModelAreKept` shows it.
  Their `model` does not tell two imports with one name apart, their requests may have expired, and computing them all again is the loss above.
- **Test.** The other tests of `UpgradedBatchTest`.
