# Repeated recomputations hide the station's pause

- **Found by.** The simulator, in seed 460003691 at 6df61465. Seed 6460006199 has the same fault and log.
- **How it showed.** Five of nine devices colluded, with f = 2. No request advanced for 20 s, and the station reported no pause. Without that check, the request is refused 1.6 s later, and all other checks pass.
- **Cause.** The colluders alter one group of each attempt. A prompt's weight round had 16 groups, so its repetition gave the missing group a quorum of correct shares, and passes finished. Every cache round
  failed, so the owners lost and recomputed block 0 about every 2 s, and one of them always counted as ready. This is the limit that [idle-owner-hides-pause](idle-owner-hides-pause.md) names for lies in attention.
  The checker exempts only lies that are configured for attention.
- **A second seed.** In 20460004424, five of six devices replay their previous correct share. After a power cut, the requests circle among owners that become ready again. The probable cause, which was not
  verified, is that a repeated round gets the right share from such a liar, so that the stall probe passes.
- **Open.** The stall probe reads no cache block.
- **Test.** `SimulatorTest.KnownIssueRepeatedRecomputationsAreNoPauseOfTheStation` replays both seeds.
