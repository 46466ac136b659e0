# Boards too small for their shards prevented a re-encoding

- **Found by.** An independent tester of unattended operation (a model).
- **How it showed.** With two such boards and a failed one, the station stayed paused, although the others could serve a lower k.
- **Cause.** The least memory of a device was computed only for k below the configured one.
- **Fix.** It is computed for the configured k too.
- **Two related bugs.** Such a board stayed `rebuilding` and got no spare, because it answers pings. It now has failed after as long as a dead one. And `margin.coordinators` was 1 with two of three coordinators in quarantine, although the third must not stop.
- **Cost.** None known.
- **Tests.** `RemediationPlannerTest.DeviceThatIsTooSmallForTheConfiguredCodeCountsAsAbsent` and `SpareReplacesADeviceThatIsTooSmallForItsShards`, and `StationHealthTest.MarginLeavesOneCoordinatorThatIsNotInQuarantine`.
