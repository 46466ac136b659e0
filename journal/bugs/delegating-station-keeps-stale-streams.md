# A station that answers through a peer keeps the streams of a stale replica

- **Found by.** An independent tester of the core (a model).
- **How it showed.** With a follower's etcd paused, its stream stayed open for 12.4 s at 21 tokens, while the other replicas had 219.
- **Cause.** A coordinator compared itself only with `ready` peers, and every coordinator of such a station is `paused`.
- **Fix.** For its streams, it compares itself with every peer that serves clients. The same case now breaks its stream after 1.7 s.
- **Cost.** A client that cannot resume loses that stream, as at a ready station.
- **Test.** `LaggingReplicaOfAPausedStationClosesItsStreams` in `demotion_test.cc`.
