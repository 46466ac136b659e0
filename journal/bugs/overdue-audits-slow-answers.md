# After ten busy minutes, overdue audits take four fifths of the throughput

- **Found by.** A developer (a model), in a sequence of 25 link and store faults with `small`, 25 streams and links of 100 Mbit/s, on five cores of a busy machine.
- **How it showed.** Every fault passed its limits, because those are relative to the preceding seconds. But from the eleventh minute on, the station generated 17 tokens a second instead of 85, also between the faults.
- **Cause.** [Overdue audits](busy-station-never-audits.md) ran one after another, in passes of 64 rows. Their background priority applies only on the devices, so each round of 8 answers waited on the link for the replies to 64 rows.
  That also demoted a healthy coordinator, whose rounds took 3.7 times as long as those of a peer without a replay.
- **Fix.** Such a replay has passes of 8 rows, and a pause of four times its duration follows it.
- **Wrong guesses.** The host's load was blamed first, until a new station ran at full speed beside it. The pause alone did not suffice.
- **Cost.** A station that is never idle audits far fewer answers than it generates, so its backlog grows until it is idle or [rejects its largest user](size-limit-deletes-pending-audit.md). `13b` was not measured.
- **Tests.** `AuditorTest.DeferredAuditsLeaveMostOfTheTimeToAnswers` and `EngineReplayTest.OverdueReplayHasSmallPassesBesideAnswers`.

These runs had no faults, and builds in which an audit was overdue after 10 or 25 s. Each interval lasted 45 s.

| Version | Tokens a second, by interval | Largest token gap |
|---|---|---|
| Before an audit is overdue | 81, 83, 83 | 1.0 s |
| 64 rows without a pause | 14, 18, 19 | 37.3 s, 1.7 s, 3.1 s. The first run kept no logs, and its gap is unexplained |
| 64 rows with the pause | 39, 50 | 3.7 s |
| **8 rows with the pause** | 74, 75, 75 | 1.1 s, without a demotion |
