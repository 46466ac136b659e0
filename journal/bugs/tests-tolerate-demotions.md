# Cluster tests tolerated false demotions

- **Found by.** An independent reader of the tests' history (a model).
- **How it showed.** The API helpers repeated a demoted coordinator's 503 for 60 s, the waits for `ready` accepted any demotion, and the test of rebuilt shares drained all coordinators so that none could be demoted.
- **Cause.** One past lag [refused clients for the whole hold time](past-lag-refuses-clients.md), and [two demotions could take effect together](../one-demotion.md). The helpers outlasted those fixes.
- **Fix.** The helpers and the test have their former, strict form. That has no cost for the product.
- **Measured.** On two cores that other tests shared, the rebuild test, the completions, the spares and the cooperative guide passed 10 of 10 runs. Of 94 further tests with faults of coordinators, two at a time on those cores, 93 passed once.
  In the other, `store accept-loss` ran before the third voter was in contact, which involves none of these helpers.
- **Restored later.** The retention test needed [a fix for late watches](late-watch-closes-streams.md), and the two crash tests one for [crashes with another cause](unrelated-crashes-refuse-request.md).
