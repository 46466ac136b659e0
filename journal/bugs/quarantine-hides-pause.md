# A quarantine hides the station's pause

- **Found by.** The simulator, in seed 40460001982 at e12498f1.
- **How it showed.** Seven of nine devices were excluded, and coordinator 1 was in quarantine. No request advanced for 20 s, and the station reported no pause.
- **Cause.** From reading the code: `MarkQuarantine` replaces the state `paused` with `impaired`, so that coordinator seems able to answer, although it gets no requests.
- **Open.** It was found after the last product change.
- **Test.** `SimulatorTest.KnownIssueQuarantineHidesThePauseOfTheStation` replays the seed.
