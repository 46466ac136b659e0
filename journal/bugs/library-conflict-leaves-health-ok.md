# A library conflict stopped every search while health was `ok`

- **Found by.** An independent tester of the operator's tools (a model).
- **Symptom.** A change from a restored directory reached only a coordinator that had missed the latest revision. All three coordinators then answered each search with 503, and `status` said `Health: ok`.
- **Cause.** The error of `LibraryReplica::GetIndex` reached only its caller.
- **Fix.** Health is `degraded`, with the reason `library_conflict`. A voter's later revision counts only once it has been refused, so an ordinary update gives no reason.
- **Cost.** None. `/healthz` stays 200, because requests without a search proceed.
- **Test.** `test_conflict_within_a_station_is_a_health_reason`.
