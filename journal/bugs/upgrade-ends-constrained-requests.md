# An upgrade ended constrained requests of the former version with `invalid_answer`

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** The last coordinator of 0.2.0 restarted after its drain, forgot the drain, and acknowledged a constrained request. After
the upgrade the request ended with an error, and with a token that no model had computed.

**Cause.** The assigner gave a request of a former mask version to any later coordinator, which can only end it. The one check for such
requests ran in `drain --station`, which an upgrade from 0.3.0 never calls, and a coordinator's drain is only in its memory.

**Fix.** Only a coordinator of the same mask version runs a request. The drain of the last former coordinator waits for these requests,
which neither yield when unread nor, once started, wait for a station drain. For a request without a token, the assigner rewrites the mask
version: at once if only one coordinator of 0.3.0 remains, and after the upgrade of the last one of 0.2.0, which could not read the result.
`resume` judges a former coordinator by an upgraded one's status, because with a peer station it calls itself ready.

**Ways to upgrade.** `codedlm upgrade` and the manual steps drain each coordinator first. The manual steps had a gap: `drain --coordinator`
called a coordinator safe at once if it was down. It now waits while answers need that one's version. The package restarts its services
without a drain, so `apt install` without the preceding step still gets such an answer refused. So does stopping all coordinators and starting
them with the new version, and the upgrade of a station's only coordinator while a station drain holds an answer that had yielded.

**Other options.** Continuing a started answer under the new rules would give tokens that no reference reproduces. Keeping the former rules
in the program would keep their wrong answers.

**Cost.** A started answer whose last coordinator is upgraded without a drain is still refused, now with that reason and without a further
token. If that coordinator stays down, the refusal comes after an hour. A rewritten request goes to the end of the queue.

**Tests.** `UpgradeTest` and `UpgradeFromFirstMaskTest`, `test_last_former_coordinator_finishes_the_requests_of_its_mask_version`
and `test_drain_of_the_last_former_coordinator_fails_while_answers_wait_for_its_return`.
`KnownIssueStartedAnswerNeedsACoordinatorOfItsVersion` is expected to fail, and shows the case that remains.

**Closed in 0.5.0** by the [cluster version](../cluster-version.md). No later release has masks, so this is a note on the one upgrade from 0.4.0. Its last coordinator finishes the masked requests, and a stranded one is refused explicitly (`StrandedRequestTest`).
