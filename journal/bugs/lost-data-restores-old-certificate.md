# A coordinator that loses its data directory serves its HTTPS certificate from before the last renewal

**Open.** **Found by** a developer of the boards' software (a model), by reading the code, and then reproduced.

**How it shows.** After `cooperative renew` and a restart with an empty data directory, the coordinator serves the chain of its installation or its last update.
If that has expired, clients refuse it. The station's health warns of it, and another `cooperative renew` repairs it.

**Cause.** A renewal is stored only in the data directory.

**Why it is open.** A manually installed coordinator cannot write to the directory of its credentials. A fix needs a record of each renewal in the store, and has not been tried.

**Test.** `test_renewed_certificate_outlasts_the_data_directory`, which is expected to fail.
