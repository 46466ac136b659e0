# The corrections of a peer's wrong answer went back to that peer

- **Found by.** An independent tester of the core (a model), after a tester of the fleet had suspected it.
- **How it showed.** A healthy, busy station got 36 questions with required audits, and one coordinator of its peer miscomputed. Five questions failed six times in a row, always at the peer, and ended without a correction.
- **Cause.** A correction was an ordinary job that could be delegated, and the placement preferred the station that had its prompt in the cache.
- **Fix.** A correction runs only at its own station, whose devices its audit needs anyway. No job prefers a station for the cache of a failed answer.
- **Cost.** A correction waits for room at home.
- **Test.** `FleetGeneratorTest.CorrectionsStayAtHomeBesideIdlePeers` and `AuditorTest.CorrectionDoesNotPreferTheStationOfTheFailedAnswer`.
- **What failed.** Removing only the preference would still have left the faulty peer among the targets.
