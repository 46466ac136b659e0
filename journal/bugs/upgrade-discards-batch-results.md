# An upgrade replaced a batch's stored answers with errors

- **Found by.** An independent tester of upgrades (a model), who tested the fix of [upgraded-batch-mixes-models](upgraded-batch-mixes-models.md).
- **How it showed.** A batch of 0.5.0 had 63 answers at the upgrade, and the model stayed. Ten of those lines had a member that 0.6.0 refuses, and their requests had expired. They ended as 400s, and their answers were gone.
- **Cause.** The first new result deleted all answers without a `model_digest`, whatever their model was.
- **Fix.** The runner gives such a batch the station's model at its first tick, also during a drain. It deletes the results only if an answer's `system_fingerprint` names another model.
- **Cost.** One scan of the batch's answers.
- **Responses and Messages** name no fingerprint, so the first fix kept two models' answers if the model had changed under 0.5.0. Such an answer's model is now that of its retained request.
  Without that request, another `model` name proves a change, and a maintenance record that has no installed model or predates the batch rules out an installation.
  Any other answer moves to the error file as `model_unknown`, with its response. Computing it again would be the loss above, because 0.6.0 may refuse its line.
- **Cost of that.** The store of 0.5.0 does not say when the model last changed. On a station with an installed model, a drain or a re-encoding during the batch therefore moves the answers of expired requests too.
  Requests expire after a day by default, or earlier on a busy station.
- **Open.** If the files in `model_directory` were replaced under 0.5.0 by another model of the same name, without `model install`, only a retained request shows that. Otherwise the store equals that of a batch without a change,
  so catching it would turn the expired answers of every station without an installation into errors. `KnownIssueReplacedModelDirectoryKeepsAnExpiredAnswerOfTheSameName` shows it.
- **Test.** The tests of `UpgradedBatchTest`.
