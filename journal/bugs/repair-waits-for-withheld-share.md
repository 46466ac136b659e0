# A repair waits for a withheld share until its request is refused

- **Found by.** The simulator, in seed 20460001919 at 6df61465.
- **How it showed.** After two power cuts that damaged cache files, and beside two devices that withheld their shares, a request was refused within the fault budget. The simulator's refusal timeout is 12 s. No token was wrong.
- **Cause.** Only five of nine devices had restored all three of the answer's blocks, which is exactly a quorum, and one of the five withheld its shares. The cache round gave up on it after 3 s. The session then waited
  for the repair, but a rate-limited fetch had already asked the same device, and such a round waits 10 s. The owner paused, and passed the request on 4 s later. The new owner again counted that device as a holder, and repeated these steps.
- **Fix.** A repair that a session waits for replaces a rate-limited fetch at once, and cancels its round. It asks only the devices that still count as holders. The first round's wait of 3 s remains.
- **Failed attempt.** After an unrelated change of the engine, the seed passed under 100 other orders of its events, although the cause was untouched. It could therefore not serve as the only test.
- **Test.** `EngineRepairTest.UrgentRepairReplacesARateLimitedOneThatWaitsForAWithheldShare` builds the state directly. `SimulatorTest.RepairBesideAWithheldShareCausesNoRefusal` replays the seed.
