# Clients still went to a peer in quarantine

- **Found by.** An independent tester of the fixes (a model), before the release of 0.6.0.
- **How it showed.** The home station had put its only peer [into quarantine](faulty-peer-keeps-getting-jobs.md), and then lost power. The proxy sent 18 questions to that peer, and 6 answers were wrong.
- **Cause.** `/v1/peers` listed the peer as not ready, which clients use only for their order.
- **Fix.** The list omits it, so clients drop it as they do a removed one.
- **Cost.** In an outage of their station, they then get 503 if it has no other peer.
- **Test.** `test_faulty_peer_gets_no_jobs_until_its_release`.
