# An approval did not revoke a certificate that `codedlm replace` had just issued for that slot

**Found by** a developer of the boards' software (a model), by reading the code, and then reproduced.

**How it showed.** After `replace --device 0` and then `board approve --device 0`, the station accepted both certificates. They had one generation, so they
shared an exclusion. In the same way, `replace --coordinator` from a backup issued the generation of an earlier replacement again.

**Cause.** The station learned of a device's certificate from `replace` only when it first connected, and of a manually installed coordinator's never.

**Fix.** A new store key, `node/ROLE/ID`, has the highest generation that was issued. `replace` reads it and reports the new one, and an approval takes the
next. The record revokes nothing, so the old host still works until the new one connects. `replace` and `board approve --directory` also report each
certificate that the directory issued while the station did not answer, and each coordinator records its own.

The station cannot know a certificate that was issued without it and never reported or used, so an approval on the station page can still repeat
its generation. A coordinator therefore accepts the generation of an approval only with the approved board's key, which the admission already has.

**Cost.** Generations can have gaps. Versions up to 0.3.0 ignore the key, so their approvals do not use it, and they accept both certificates. After
the upgrade, a host that shares an approved board's generation is refused until `replace` is repeated.

**Still open.** If `replace` ran twice without the station, its second certificate has a higher generation than the next approval without `--directory`. It counts as a later
replacement, and revokes the approved board when it connects. The slot still has only one valid certificate. No fix is possible while `replace` works
offline: the station sees the same certificate if the second `replace` followed the approval, and must then accept it. The boards have no reliable clock to order the two.
`test_page_approval_revokes_the_certificate_of_a_second_offline_replace` is expected to fail.

**Tests.** `test_approval_revokes_the_certificate_of_an_earlier_replace`, `test_no_generation_of_a_coordinator_is_issued_twice`, and
`RequestLogTest.ApprovalRevokesOtherKeysOfItsGenerationAlsoAfterAReinstatement`.

**Closed in 0.5.0.** In a cooperative, `replace --device` records the generation in the store before it issues a certificate. Test: `test_replacement_of_a_device_needs_the_store_and_an_approval_revokes_it`.
