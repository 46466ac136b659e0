# The default audit flags a wrong answer only after it was streamed

This bug is open.

- **Found by.** The author of the audits listed it.
- **How it shows.** A coordinator that miscomputes streams wrong tokens with a normal end. The request fails its audit later, and an API client learns that only by asking again.
- **Cause.** The default audit runs in idle time, because a required one [triples the main job's time](../audit.md#which-mode-is-the-default).
- **Test.** `AuditorTest.KnownIssueDefaultAuditStreamsAWrongTokenAloneAndUnderLoad`.

## The attempt

A station usually has one question or none. The attempt, commit 26907b82, gave such a question a required audit that the station could take back. The assigner released its tokens when another question arrived,
when fewer than two coordinators could audit, or when the audit had delayed a token by 1.8 s. So it refused nothing that the default answers.

These runs used `13b` with one layer, 4 devices with k = 2, and answers of 60 tokens. The station had four cores of a machine with a load of over 100, so the times are rough. A follow-up repeats the prompt and adds 20 tokens.

| First token, s | `idle` | `required` | The attempt |
|---|---|---|---|
| A new prompt of 600 tokens | 0.38, 0.28, 0.31 | 0.78, 0.52, 0.55 | 0.72, 0.58, 0.53 |
| Its follow-up | 0.08, 0.05, 0.06 | 0.51, 0.50, 0.59 | 0.54, 0.56, 0.65 |
| A new prompt of 4,000 tokens | 3.8, 2.2 | 17.3 | 9.1, 21.0 |
| Its follow-up | 0.25, 0.14 | 8.7 | 2.6, 3.0, by the timeout |

With 600 tokens, the whole answer took 1.1 to 1.5 s under `idle` and 1.5 to 1.9 s under `required`. Its largest gap grew from below 0.2 s to 0.7 to 1.0 s, because a replay follows in steps of 1 s.

## Why it was not kept

A replay may use no cached block, since the cache is what a faulty coordinator corrupts. The first token therefore waits until two coordinators have each computed the whole context alone.
The answer itself gets that context from the cache, or spreads it over all coordinators. That was 0.45 s more for 600 tokens on one layer, which suggests about 18 s on 40 layers, and minutes for a chat of 4,000 tokens.

| Variant | Result |
|---|---|
| With the timeout | Even one layer exceeds it at 4,000 tokens. On the full model it would protect almost no question, and delay each by 1.8 s |
| Without it | Every turn of a chat waits for a prefill of all earlier turns, which undoes the cache |
| Shorter steps | They would shorten the gaps, but not the wait for the first token. Not built |

What could remove that wait is a second cache on each auditor, of blocks that only it has computed, which lasts from one turn to the next. That needs memory for three copies of each chat, and was not built.

Of the first 185 cluster tests of the API, the engine, the fleet and the pages, one failed with the attempt: `test_every_answer_that_a_coordinator_changes_is_flagged[rare]`. The other 90 were not run, and neither was the main job at full size.
