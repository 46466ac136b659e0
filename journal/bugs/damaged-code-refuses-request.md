# Crashes of damaged code refuse a request

- **Found by.** An independent tester of the self-check (a model), with bit flips in real coordinators.
- **How it showed.** Some flips crash the process before the next code checksum. Each such crash left a report against the running requests.
  On a station with one coordinator, five damaged instructions in `NormalizeRms`, 3 s apart, got an ordinary request refused as their cause.
- **Cause.** The crash handler did not ask whether the code was still the one that the process had started with.
- **Fix.** The handler computes the code checksum first, and writes no report if it fails. Such a crash does not raise the failure count,
  and need not: nothing that the damaged code computed has passed a gate.
- **Test.** `CrashReportFilesTest.CrashWithDamagedCodeLeavesNoReport`.
