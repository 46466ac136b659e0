# A new device was excluded for the wrong share of the device that it replaced

**Found by** an independent tester of the engine (a model).

**How it showed.** The operator ran `codedlm replace` for an excluded device, and reinstated the old one until the spare arrived. The
old one lied again. The spare was then `excluded` at its first connection. Without the second lie, the old certificate was never revoked.

**Cause.** `replace` issues certificate generation 1 without the store, and the reinstatement gave the slot generation 1 too.
`ResolveGeneration` mapped both certificates to 1, so no replacement was recorded.

**Fix.** The slot's record already implies the generation of the present certificate: its own, less `reinstatement_count`. Any newer
certificate is now a replacement, and gets at least the next generation. The store records the difference in `reinstatement_count`.
A coordinator also closes a connection whose generation a new record changes. Refusing the reinstatement was no option, because the
station cannot know that `replace` has run.

**Cost.** In this case the slot's generation is higher than the one that `replace` printed. The format is unchanged, and an earlier
version resolves such a record correctly. `replace` followed by `board approve` for the same slot needed
[another fix](approval-shares-generation-with-replace.md).

**Tests.** `RequestLogTest.ReplacementGetsANewGenerationIfAReinstatementHasItsNumber` and
`RoundRunnerTest.ReplacementOfAReinstatedDeviceIsReportedWithItsCertificate`.
