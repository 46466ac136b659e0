# An answer lost its audit because its owners had crashed

- **Found by.** An independent tester of unattended operation (a model).
- **How it showed.** After two owners got SIGSEGV and restarted, the finished answer's audit was `skipped`.
- **Cause.** A crash report did not say whether a request or its replay was running. The auditor guessed a replay from an empty crash record, which a passed probation leaves too. By the same guess, the replay of a request with recorded crashes could have crashed its auditors without limit.
- **Fix.** Reports name a replay with the prefix `replay-`.
- **Cost.** None.
- **Test.** `AuditorTest.CrashesOfItsOwnersDoNotSkipAnAudit`.
