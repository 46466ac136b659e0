# A size limit could delete a request before its audit

- **Found by.** The author of the audits, by reading.
- **How it showed.** At a station that is never idle, a wrong answer would go unnoticed once 10,000 requests or 32 MiB had followed it.
- **Cause.** The retention planner spared only unread requests.
- **Fix.** It spares pending audits too. To bound the memory, a backlog of that size rejects the users who have at least an equal share of it, which also creates idle time.
  Counting pending audits as unread requests would have rejected a single user after 6,000 requests.
- **Cost.** A 429 where an audit was lost before, and one pass over the backlog for each submission.
- **Test.** `AuditorTest.FullBacklogRejectsItsLargestUserAndLosesNoAudit`.
