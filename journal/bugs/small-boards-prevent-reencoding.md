# Boards too small for their shards prevented a re-encoding

- **Found by.** An independent tester of unattended operation (a model).
- **How it showed.** With two such boards and a failed one, the station stayed paused, although the others could serve a lower k.
- **Cause.** The least memory of a device was computed only for k below the configured one.
- **Fix.** It is computed for the configured k too.
- **What remains.** Such a board stays `rebuilding`, and gets no spare.
- **Test.** `RemediationPlannerTest.DeviceThatIsTooSmallForTheConfiguredCodeCountsAsAbsent`.
