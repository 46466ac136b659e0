# Two unrelated crashes skip the audits of correct answers (open)

- **Found by.** An independent tester of the core (a model).
- **How it shows.** Two coordinators each got one SIGSEGV during idle-time audits, one after the other. Two of three correct answers ended with `audit: skipped`. With SIGKILL, all three passed.
- **Cause.** A crash report names every running replay, up to four. `Auditor::StartReplay` reports each as impossible after that one crash, and two such reports skip the audit.
- **Why it is open.** One crash does not show its cause. A fix needs a durable crash count for each replay, and must run suspects alone, as for requests. The report files are deleted at the next start, and hold no count.
  Each further try also lets a replay that does crash its auditors stop each coordinator once more. No fix was built.
- **Effect.** The answer has no receipt, and its state says so. By the code, a required audit ends in a refusal.
- **Test.** `AuditorTest.KnownIssueUnrelatedCrashesOfTwoAuditorsSkipAnAudit`.
