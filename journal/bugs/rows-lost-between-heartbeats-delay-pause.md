# Rows that are lost between two heartbeats delay the station's pause report (open)

- **Found by.** The simulator, in seeds 7270416365 and 6270423401, two of 100,000 new seeds. No real station has shown it.
- **How it showed.** With (n, k, f) = (4, 1, 1), three devices sent malformed replies in attention. The last request stayed at position 215 for 20 s, and the station then reported no pause.
  No token was wrong or lost until then. A run stops at its first violation, so only the passing event orders show the requests' outcomes.
- **Cause.** A remainder of [recomputations-hide-pause](recomputations-hide-pause.md). Each recomputed row takes `max_prefill_token_time` off the 10 s until the report, unless recomputed rows were lost again.
  `ProgressClock::DeductRecomputation` infers that loss from a decrease of the reported position. Here the owner recomputed 150 rows from position 64 and lost them between two heartbeats, so it kept reporting 64.
  Each repetition was credited with 2.25 s.

  | Seed | Recomputed rows in the 20 s | Loss detected | Clock after 20 s |
  |---|---|---|---|
  | 7270416365 | 1,050 | Never | 6.5 s. It had exceeded 10 s for one second, until the next credit |
  | 6270423401 | 1,000 | After 17 s, when a heartbeat had shown position 192 | 9.5 s |

- **Not the cause.** Audits are off, so it is no remainder of [withheld-tokens-hide-outage](withheld-tokens-hide-outage.md) or [short-outages-refuse-required-audit](short-outages-refuse-required-audit.md).
  The first seed's scenario also fails without its bit flips and code damage.
- **Extent.** The credit against the refusal timeout ends after three times the furthest position in rows, so it cannot prevent a refusal.
  Computation takes no virtual time. A real station would have to compute and lose rows without any heartbeat showing a position in between.
- **Measured.** 3 and 1 of 20 event orders of the two seeds fail. With a refusal timeout of 30 s, 25 of 40 orders of the first one fail.
- **Failed reproductions.** A scenario with only one request and the three liars passed in most variants. In a traced run, a new owner reported position 0, which revealed the loss.
- **Untried fix.** Also set `has_lost_recomputation_` when `recomputed_row_count` exceeds `furthest_position`, since one recomputation needs no more rows than that. That bounds the credit without a change of the heartbeats.
- **Tests.** `SimulatorTest.KnownIssueRowsLostBetweenHeartbeatsDelayThePauseReport`, and `ProgressClockTest.KnownIssueRowsLostBetweenHeartbeatsCountAsProgress`, which depends on no event order.
