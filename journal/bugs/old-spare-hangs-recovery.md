# A recovery with spares of an earlier release hung, and the upgrade then refused

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** With spares of 0.5.0, the second `board approve --coordinator` did not end although the store ran, and `upgrade` waited for each new coordinator to leave `recovering` before it restarted the other. Spares of 0.4.0 were also installed again every second.
- **Cause.** Both commands took every `recovering` coordinator for one without a voting member. One whose program is too old for the store votes, and never leaves that state by itself. An agent of 0.4.0 reports no digest of its configuration, so the installer never saw its files.
- **Fix.** `StatusNode::NeedsUpgrade` recognizes such a coordinator by its reason, which any problem of its member replaces. The approval then ends and names `codedlm upgrade`, which restarts one of them beside the other. The installer sends an agent of 0.4.0 its files once, and fails with the board and the step, also in `station setup`.
- **Also found.** Under heavy load, one run of the new test ended the second approval with "The store also needs coordinator 1", which was running. One status was enough for that verdict. A voter must now be unavailable for 5 s, which the first approval waits longer.
- **Not chosen.** Refusing spares of 0.5.0 as coordinators. They end the outage as they are, and an unattended takeover restores the third vote.
- **Cost.** The first approval takes 5 s longer.
- **Test.** `test_two_voters_that_are_too_old_for_the_store_do_not_block_each_other`, `test_coordinator_of_an_unsupported_release_is_installed_once_and_named`, and with the real release `tests/package/check_legacy_spares.py`.
