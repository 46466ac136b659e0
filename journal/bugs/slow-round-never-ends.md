# A weight round that needs over 10 s never ends

- **Found by.** An independent tester of the engine (a model), by reading. A test in virtual time showed it.
- **How it showed.** With every device's reply delayed by 9 s, a token took 81 s. With 11 s, there was none after 600 s. The station reports a pause in both cases.
- **Cause.** An attempt is abandoned after a fixed 10 s, and the next one starts the same work again.
- **Not fixed.** The timeout would have to grow with each attempt at a round. Such a station needs minutes for a token of even the smallest model, and no answer is wrong.
- **Test.** `EngineRoundsTest.KnownIssueRoundOfOverTenSecondsNeverEnds`.
