# A station that was never idle never audited

- **Found by.** The author of the audits listed it.
- **How it showed.** Beside one long answer, a finished one stayed `pending` for as long as that ran.
- **Cause.** An idle-time replay started only after 2 s without a foreground request.
- **Fix.** After 10 minutes, each coordinator runs its oldest audit beside the answers, at background priority. The audits of background requests still wait for idle time, like their computation, and so does a replay above a third of the cache memory.
- **Cost.** Nothing for a burst of less than 10 minutes. Under longer load, one replay on each auditor competes for its processor and link. That was not timed at first, and [it was large](overdue-audits-slow-answers.md).
- **Test.** `AuditorTest.StationThatIsNeverIdleStillAudits`.
