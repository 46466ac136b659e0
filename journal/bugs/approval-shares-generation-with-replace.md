# An approval does not revoke a certificate that `codedlm replace` has just issued for that slot

**Open.** **Found by** a developer of the boards' software (a model), by reading the code, and then reproduced.

**How it shows.** After `replace --device 0` and then `board approve --device 0`, the station accepts both certificates. They have one generation, so they
share an exclusion. Repeating `replace` before the host is installed avoids it. Every share of either host is still verified.

**Cause.** The station learns of a certificate from `replace` only when it first connects, and knows a device only by slot and generation.

**Why it is open.** An approval from the station page cannot read the operator's directory. A fix must reserve the generation in the store, or compare
each connection's key with the approved one, and has not been tried.

**Test.** `test_approval_revokes_the_certificate_of_an_earlier_replace`, which is expected to fail.
