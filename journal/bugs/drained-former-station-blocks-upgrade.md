# A waiting client blocks the upgrade of a drained station

- **Found by.** An independent tester of the fixes to the operator's tools (a model).
- **How it showed.** All nodes ran 0.2.0 or 0.3.0. After `drain --station`, one client's request made `upgrade` and `drain --coordinator 0` wait until their timeout. `codedlm resume` let the upgrade finish.
- **Cause.** The [exemption of held requests](drained-station-blocks-update.md) needs `held_request_ids`, which those versions do not report.
- **Fix.** Open; none was tried. The command could take every queued request of a drained station for a held one.
- **Test.** `test_held_request_does_not_block_the_first_drain_of_an_upgrade`, which is expected to fail.

**Closed in 0.5.0** by the [cluster version](../cluster-version.md). A rolling upgrade starts from 0.4.0, which reports its held requests. The test passes.
