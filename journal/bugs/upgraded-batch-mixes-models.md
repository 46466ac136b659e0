# A batch that 0.5.0 had started mixed two models

- **Found by.** An independent tester (a model), who tested the fix of [batch-mixes-models](batch-mixes-models.md).
- **How it showed.** A batch started on 0.5.0. After a drain, an upgrade, `model install` and `resume`, its output file had answers of both models.
- **Cause.** Release 0.5.0 stores no model with a batch's results. `MakeResultCommit` assumed that they were of the next result's model.
- **Fix.** A batch takes a model's digest without a restart only while it has no answers. Answers without a digest count as another model's.
- **Cost.** A batch that spans the upgrade computes its earlier lines once more, even if the model stays.
- **Rejected.** Recording the station's model at the upgrade. The model may have changed under 0.5.0, after the batch's first results.
- **Replaced.** That fix [lost answers](upgrade-discards-batch-results.md), so the runner now reads their fingerprints.
- **Test.** `UpgradedBatchTest.AnswersOfAnotherModelAreComputedAgain` and `ModelChangeBeforeTheNextResultReplacesAnswersWithoutAFingerprint`.
