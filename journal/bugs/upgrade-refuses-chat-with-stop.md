# The upgrade from 0.2.0 refused a reasoning model's chat with `stop`

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** Without any fault, an upgraded coordinator acknowledged such a chat. It was then `running` on the coordinator of 0.2.0
without a token, and blocked `drain --station` until it was refused.

**Cause.** The parameter `reasoning_start` is unknown to 0.2.0, which therefore takes the request for one of another model. The assigner
compared only mask versions.

**Fix.** `CoordinatorView::CanDecode` says what each release can read. The assigner uses it, and a submission that a coordinator of the
station cannot read gets 503 before it is acknowledged, as long as that one can become the assigner. A repeated idempotency key still finds its request.

**Other options.** Always holding the request until the upgrade ends is not enough, because [0.2.0 can refuse it
meanwhile](upgrade-former-assigner-refuses-request.md).

**Cost.** Upgraded coordinators answer such chats with 503 until coordinators 0 and 1 are upgraded, or have been silent for the
refusal timeout. From then on such a chat waits for the upgrade of the devices.

**Tests.** `UpgradeFromFirstMaskTest.RequestThatACoordinatorCannotDecodeIsNotAcknowledged` and
`CoordinatorViewTest.FirstMaskVersionGetsNoRequestWithReasoningStart`.
