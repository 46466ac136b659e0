# Two slow devices and a liar delayed one token beyond the simulator's limit

- **Found by.** A developer (a model), in a run of new simulator seeds at 7baf165. Before it, 100,000 other seeds had passed at 8f3bcaf.
- **How it showed.** In seed 151017498, one token took 181 ms of virtual time, where the check of P6 allows 150 ms. The station has n = 7, k = 3 and f = 1, no resident cache, one liar, and two devices at 0.5 Mbit/s with 2% loss.
- **Cause.** Healthy devices were demoted. A latency-bound round asks for one spare share and ends without the last one, and that device was charged a timeout,
  although some device is always last. Two in a row demoted it. The other healthy devices were then too few for a spare share, so the planner asked all demoted devices, and gave
  required shares to both slow ones. Such a round took 13 to 31 ms instead of 4, and a token has 13 rounds. With other random delays, the same scenario failed in 147 of 200 runs, so the scenario was rare and not the schedule.
- **Wrong guess.** That f19a940, which marks more blocks after a failed fetch, caused it. The seed fails identically without that change.
- **Fix.** Closed. A missed spare share counts as a timeout only if the device then stays silent for the silence limit: 0 of 100 runs failed. Giving up the spare share
  when it needs a demoted device also gave 0 of 100, but leaves the false demotions, so it was not kept. The bug has not been seen on a real station.
- **Test.** `SimulatorTest.TwoSlowDevicesAndALiarDelayNoToken` and `DeviceTimingsTest.MissedRoundsDemoteOnlyADeviceThatStaysSilent`.
