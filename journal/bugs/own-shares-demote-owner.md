# An owner's own cache shares demoted it on a slow link

- **Found by.** An independent tester of the engine (a model).
- **How it showed.** On 14 boards with 100 Mbit/s links and a model with the cache of `13b`, five requests without any fault caused 11 demotions and 12 moves, each with the advice to check a cable.
- **Cause.** The shares of one block take 0.7 s on such a link. When they are overdue, or a pass has ended, the owner sends them at once, and its pings and rounds wait behind them for up to 1.4 s. Its peers send no shares, so it lagged behind them.
- **Fix.** The time that such a burst needs at `link_mbit_per_s` counts neither as ping delay nor as round time. A port that is slower than configured still lags. The traffic is unchanged.
- **Not chosen.** Pacing the bursts would delay the writes that a full write-back buffer waits for, also on gigabit links.
- **Measured.** One run each, on five shared cores: 11 demotions fell to 0, the moves from 12 to 1, the largest token gap from 4.5 to 0.9 s, and the duration from 177 to 144 s.
- **What remains.** That one move came with the first pass of a prompt. Its six blocks take about 4 s, which probably exceeded the 3 s after which devices count as unavailable.
- **Cost.** A delay that is shorter than the burst's configured time goes unnoticed.
- **Tests.** `EngineShareBurstTest.OwnSharesOnAHealthyLinkAreNoLag` and `SharesOnALinkBelowItsConfiguredRateAreLag`.
