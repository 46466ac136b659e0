# A coordinator that lost its data directory served its HTTPS certificate from before the last renewal

**Found by** a developer of the boards' software (a model), by reading the code, and then reproduced.

**How it showed.** After `cooperative renew` and a restart with an empty data directory, the coordinator served the chain of its installation or its last update.
If that had expired, clients refused it.

**Cause.** A renewal was stored only in the data directory.

**Fix.** The coordinator copies its renewal to its `node/` key in the store, with the digest of the installed chain that it renews. If its data
directory has none, it verifies and uses the stored one. `renew` writes the file first, so it still works without the store.

**Cost.** One small write for each renewal. Until it has the store again, the coordinator serves the installed chain.

**Limit.** A station with a single voter loses its store with that voter's data directory, and a manually installed coordinator may write nowhere
else: its service has `ProtectSystem=strict`, and the data directory is its only `StateDirectory`. It cannot sign the certificate again either, because only
the operator has the keys of the root and the CA. No fix on that host is possible. A copy on the devices would need new messages and files there, and was not
tried. That station needs another `renew`, and its health says so. This case is open, and
`test_renewed_certificate_outlasts_the_data_directory_of_the_only_coordinator` is expected to fail.

**Test.** `test_renewed_certificate_outlasts_the_data_directory`. Its first form had a single coordinator, and so no place for a second copy. It now has three.

**Closed in 0.5.0.** The renewal's copy is beside the configuration file, where the service may now write. `test_renewed_certificate_outlasts_the_data_directory_of_the_only_coordinator` passes.
