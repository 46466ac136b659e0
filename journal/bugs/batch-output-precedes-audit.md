# A batch's output file kept answers that then failed their audit

- **Found by.** The author of the audits listed it, and an independent tester (a model) measured it.
- **How it showed.** With a coordinator that always miscomputes, 90 of 400 lines of a `completed` batch differed from the reference, and nothing in the batch or its files said so.
- **Cause.** The runner stored each response at once, and a result never changes. The idle-time audit came later, and flagged only the request.
- **Fix.** Each line requires its audit, unless the station has none. The runner already repeated a line after `audit_failed`, so a line gets no correction, which nobody would read. Rewriting results instead would miss
  a file that its user has already downloaded. With the same fault, 0 of 400 lines were wrong.
- **Cost.** The same computation, but the batch ends later: 400 lines of 20 tokens on `tiny`, with a kill and a power cut, took 41 s instead of 16 s, after which 290 audits were pending (one run each, on an overloaded machine).
  Peers compute the answers but not their audits, so a batch advances by at most 192 lines while its own station is never idle.
- **Test.** `AuditorTest.BatchLineIsWithheldUntilItsAuditAndGetsNoCorrection`.
