# An audit stayed pending after its last missing auditor was put in quarantine

- **Found by.** An independent tester of unattended operation (a model). It came from reading the code.
- **How it showed.** Two reports disagreed, another request put the third coordinator in quarantine, and the audit never ended.
- **Cause.** A verdict was decided only when a report was added.
- **Fix.** The assigner applies the same rule to the pending audits that have a report. A substitute also keeps its replay when the auditor that it replaced returns, so that one that keeps restarting delays nothing.
- **Cost.** None.
- **Test.** `AuditorTest.AuditEndsWhenItsLastMissingAuditorIsQuarantined` and `SubstituteKeepsItsReplayWhenTheReplacedAuditorReturns`.
