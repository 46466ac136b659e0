# A starting coordinator took cache data from one in quarantine

- **Found by.** An independent tester of unattended operation (a model).
- **How it showed.** A coordinator in quarantine and an honest one restarted, and the honest one got its store 4 s later. All its chats were then wrong with status 200, and so were five corrections of each.
- **Cause.** The quarantined engine computed the system prompt with an unrevoked stamp. The mask of distrusted peers was empty until the mirror loaded. No failed audit purged the data, because a quarantined suspect counted as its explanation.
- **Fix.** [Cache epochs](../cache-epochs.md). Without the ledger, no data is valid and no peer is trusted. A failed audit purges its suspects, or all producers if no two reports agree, unless their data [is revoked already](late-audits-purge-repeatedly.md).
- **Cost.** A coordinator computes its system prompt only once it has the store.
- **Tests.** `EngineSelfCheckTest.EngineWithoutTheLedgerTakesNoCacheDataAndComputesNone`, `EngineDiskCacheTest.FilesWaitForTheLedgerAndAreValidOnlyInTheEpochOfTheirProducers`, `AuditRulesTest.FailureWithoutAnAgreedReportPurgesTheProducersAndBlamesNobody`.
