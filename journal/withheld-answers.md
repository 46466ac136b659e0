# An answer that waits for its audit is active

## The problem

The store gives a request its outcome with the last token. If its audit is required, its client still sees it as `running`. The mirror indexed requests by the stored outcome, so such an answer left
`GetActiveRequests()`, and revocations, batch cancellations, drains, lists and retention all took it for finished. Its timeout was a second clock in the auditor, which knew nothing of turns or maintenance.
Independent testers (models) found eight bugs with these two causes or in the replays behind them.

## Options

| Option | Verdict |
|---|---|
| Add a loop over `GetWithheldRequests()` to each caller | The model change already had one. Each new caller would repeat the bug |
| Store the outcome only with the verdict | A coordinator of 0.5.0 would give the request an owner again, and `CompareReplay` needs the outcome to check the finish reason |
| **Index by what clients see** | Chosen. It changes no stored record. `GetActiveRequests()` is right for limits and commands, and the assigner's planners take `GetUnfinishedRequests()` |

A finished request is ordered by `end_revision`, which for a required audit is that of its verdict, so its retention starts when its client can read it.

## One clock

`ProgressClock` now also measures the wait for the audit, and `PlanOutcomes` ends the request. The clock returns to zero when one of the request's auditors stores a new report on any required audit.
Reports only grow, so a replay that keeps restarting is no progress.

A replay stores nothing while it computes its prompt. Positions in heartbeats or in the store would show that phase, but a coordinator of 0.5.0 sends none, and the store would get a write for each pass.
The clock instead keeps the former allowance of 2 s per token, for the longest withheld request. It does not apply while too few coordinators can audit, so an outage still ends in a refusal after `refusal_timeout_seconds`.

## Costs

- `drain --station` and a model change wait for required audits. A drain does not wait for those of background requests, which have no timeout: a batch can have 192.
- Required replays can take half of the cache memory together, instead of a third. One alone could already take two thirds.
- The audit's part of the clock is not stored, so it starts again when all coordinators restart.
