# A quarantine hides the station's pause

- **Found by.** The simulator, in seed 40460001982 at e12498f1.
- **How it showed.** Seven of nine devices were excluded, and coordinator 1 was in quarantine. No request advanced for 20 s, and the station reported no pause.
- **Cause.** From reading the code: `MarkQuarantine` replaces the state `paused` with `impaired`, so that coordinator seems able to answer, although it gets no requests.
- **Fix.** A coordinator in quarantine no longer clears the station's pause reason, whatever its state. It gets no jobs, so lying devices would never pause it.
- **Test.** `SimulatorTest.QuarantineDoesNotHideThePauseOfTheStation`.
