# An approval did not revoke a certificate that `codedlm replace` had just issued for that slot

**Found by** a developer of the boards' software (a model), by reading the code, and then reproduced.

**How it showed.** After `replace --device 0` and then `board approve --device 0`, the station accepted both certificates. They had one generation, so they
shared an exclusion. In the same way, `replace --coordinator` from a backup issued the generation of an earlier replacement again.

**Cause.** The station learned of a device's certificate from `replace` only when it first connected, and of a manually installed coordinator's never.

**Fix.** A new store key, `node/ROLE/ID`, has the highest generation that was issued. `replace` reads it and reports the new one, and an approval takes the
next. The record revokes nothing, so the old host still works until the new one connects. `replace` and `board approve --directory` also report each
certificate that the directory issued while the station did not answer, and each coordinator records its own.

**Other options.** Comparing each connection's key with the approved one would not help if `replace` had run twice.

**Cost.** Generations can have gaps. Versions up to 0.3.0 ignore the key, so their approvals do not use it.

**Still open.** The station cannot know a certificate that was issued without it and never reported or used. An approval on the station page, or by a command without
that `--directory`, can still repeat its generation, and both certificates are then accepted. `replace` warns in that case.

**Tests.** `test_approval_revokes_the_certificate_of_an_earlier_replace`, whose third case shows the open part and is expected to fail, and `test_no_generation_of_a_coordinator_is_issued_twice`.
