# Repeated recomputations hide the station's pause

- **Found by.** The simulator, in seed 460003691 at 6df61465. Seed 6460006199 has the same fault and log.
- **How it showed.** Five of nine devices colluded, with f = 2. No request advanced for 20 s, and the station reported no pause. Without that check, the request is refused 1.6 s later, and all other checks pass.
- **Cause.** The colluders alter one group of each attempt. A prompt's weight round had 16 groups, so its repetition gave the missing group a quorum of correct shares, and passes finished. Every cache round
  failed, so the owners lost and recomputed block 0 about every 2 s, and one of them always counted as ready. This is the limit that [idle-owner-hides-pause](idle-owner-hides-pause.md) names for lies in attention.
  The checker exempts only lies that are configured for attention.
- **A second seed.** In 20460004424, five of six devices replay their previous correct share. After a power cut, the requests circle among owners that become ready again. The probable cause, which was not
  verified, is that a repeated round gets the right share from such a liar, so that the stall probe passes.
- **Fix.** The station also reports a pause if no request has reached a new furthest position for 10 s, although one has had its turn for 3 s. Recomputed rows count as progress until some are lost
  again, because the recovery from a power cut can take minutes. The checker no longer exempts lies in attention.
- **Cost.** A single stuck request in an otherwise idle station makes `/healthz` return 503. So does a failover during a long recomputation, until any request is back at its furthest position.
- **The second seed.** Six of the checker's 20 s are a power cut, and the few rows of each later recomputation restarted the 10 s. Requiring only 3 s of turn did not fix it, and neither did ending the exemption at the first lost rows.
  Crediting each recomputed row with only 0.5 s did not suffice either. A trace showed why: one prompt had reached position 124 before its first checkpoint, so after the power cut each of its rows was a new furthest position.
  A replica now credits the rows of a prompt that is older than its process like recomputed ones. All 100 orders of that seed's events pass.
- **Cost of that.** A station that recomputes fewer than two rows a second, and computes nothing else, reports a pause.
- **Tests.** `ProgressClockTest.StationReportsAPauseFromTheSecondRecomputation` and `FewRecomputedRowsAfterAPowerCutDoNotHideThePause`, `SimulatorTest.RepeatedRecomputationsAreAPauseOfTheStation` and `FirstRecomputationsDoNotDelayThePauseOfTheStation`.
