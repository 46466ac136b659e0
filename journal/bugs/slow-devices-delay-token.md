# Two slow devices and a liar delayed one token beyond the simulator's limit

- **Found by.** A developer (a model), in a run of new simulator seeds at 7baf165. Before it, 100,000 other seeds had passed at 8f3bcaf.
- **How it showed.** In seed 151017498, one token took 181 ms of virtual time, where the check of P6 allows 150 ms. The station has n = 7, k = 3 and f = 1, no resident cache, one liar, and two devices at 0.5 Mbit/s with 2% loss.
- **Cause.** Unknown. The logs have nothing at that time.
- **Wrong guess.** That f19a940, which marks more blocks after a failed fetch, caused it. The seed fails identically without that change.
- **Fix.** Open; none was tried. It has not been seen on a real station.
- **Test.** `SimulatorTest.KnownIssueTwoSlowDevicesAndALiarDelayAToken`, which expects the failure.
