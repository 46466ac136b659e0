# A revoked key received an answer that was waiting for its audit

- **Found by.** An independent tester of clients' histories (a model).
- **How it showed.** 12 s after `key revoke` had succeeded, the key's open stream received all 20 tokens.
- **Cause.** [A withheld answer was in no list of active requests](../withheld-answers.md).
- **Fix.** The revocation and the assigner cancel it like any active request, and the reason is stored.
- **Cost.** None.
- **Test.** `WithheldAnswerTest.RevocationCancelsItBeforeTheCommandSucceeds` and `AssignerCancelsItWhenItsConnectionIsGone`.
