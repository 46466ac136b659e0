# One coordinator with a replaced administrator's key blocked every revocation

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** The card of coordinator 0 was restored from before a key change. `key revoke` and `cooperative sync` then failed with 401, although the other two coordinators accepted the key and had the store.
- **Cause.** `StationClient::FetchJson` tried the next coordinator only if one was unavailable.
- **Fix.** It also does after a refusal, which it returns if no coordinator accepts the call. The checks for an outdated directory still ask every coordinator.
- **Cost.** A command with a wrong key tries every coordinator, and waits up to 5 s for each that is down.
- **Still open.** The restored coordinator [accepts the replaced key](readded-coordinator-accepts-replaced-key.md) until `station update --new-api-key --all-at-once`.
- **Test.** `test_revocation_skips_a_coordinator_with_another_administrator_key` in `tests/cooperative/test_cooperative_restarts.py`.
