# `cooperative sync` confirmed a station that lacked a revocation which the command had just fetched

**Found by** an independent tester of peer stations (a model).

**Symptom.** With a registry from a backup, the command printed "2 of 2 stations have the current registry" and exited with 0. A station
without a link to the others still accepted a key that `key list` showed as revoked.

**Cause.** Each station got a snapshot from before the replies were merged, and counted as current. A station that only a reply listed was
neither called nor reported.

**Fix.** The exchange repeats until a round's replies add nothing, and the report is that of the last round. A station that has failed is
not called again. All commands that deliver the registry share this code.

**Cost.** One more round after a reply has had a new record.

**Tests.** `test_sync_passes_a_revocation_between_unlinked_stations` and `test_sync_names_a_station_that_only_a_reply_lists` in
`tests/cooperative/test_cooperative_restarts.py`.
