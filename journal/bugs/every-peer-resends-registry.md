# Every peer sent its own copy of the registry, which delayed a revocation

- **Found by.** An independent reviewer of the known bugs (a model).
- **How it showed.** A station that had missed an import of 1,000 members returned on 256 kbit/s. With 12 peers it accepted a revoked key for 11 to 35 s, and its link carried 0.39 to 1.17 MB for a registry of 0.13 MB. With one peer it took 3 s.
- **Cause.** A summary made each peer send every differing bucket. [The earlier fix](registry-resends-clog-link.md) removed duplicates only within a connection.
- **Fix.** The receiver [requests each bucket from one peer](../../docs/design/registry.md#exchange-between-stations), and from more if it is overdue. Requests are by hash, so an outdated peer never takes the request for a current bucket. The same case takes 6 to 8 s and 0.24 to 0.30 MB, including the handshakes and health summaries.
- **Rejected.** Delaying the summary for all peers but one needs no new field. It does not help a station that stays connected, because its peers already have its summary.
- **Cost.** Two new fields. A record takes one more round trip and up to 0.5 s more between stations, and up to 4 s more from a station that is itself waiting for buckets. Each peer of version 0.3.0 or earlier still sends its own copy.
- **Tests.** `RegistryCatchUpTest.EachRecordArrivesFromOnlyOnePeer`. The suite's other tests cover stalled, outdated and former peers.
