# An excluded device's earlier share counted while others were on probation

- **Found by.** The simulator's quorum auditor, in seeds 20000001077 (14 liars) and 712197 (11 liars, at 5dd48b34).
- **How it showed.** An LM head round lacked its quorum and waited. Meanwhile devices that had answered it correctly were excluded for other rounds. When the next device on probation
  connected, the round was accepted with 8 or 9 shares of devices that were not excluded, although the probation rule needs 10. The tokens were right.
- **Cause.** One mask named both the slots whose shares do not count and the exclusions that lower the quorum. The probation rule lowers nothing, so it emptied that mask. New replies of an
  excluded device were dropped, but those that a round already had still counted. The checker was right.
- **Effect.** The result still had k + f matching shares of distinct slots and had passed the secret check, so P1 held within the fault budget. Beyond it, proven liars could complete a quorum.
- **Fix.** `DevicePool` keeps excluded devices in the mask under both rules, and the verifier passes the quorum size separately. It costs nothing outside a probation.
- **Rejected.** Commit 27e9d4f8 let the auditor accept such shares, because they are safe within the budget. It is reverted, since the product now follows the documented rule.
- **Test.** `EngineProbationTest.ShareThatArrivedBeforeAnExclusionDoesNotCount`.
