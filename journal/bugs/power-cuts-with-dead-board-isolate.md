# With one coordinator dead, two power cuts isolated ordinary answers.

An independent tester of late fixes (a model) reproduced a bug of this name in [the fix for power cuts](power-cuts-isolate-all-answers.md).
Its note and script were lost. **The trigger below is a reconstruction** from the name and the code, and may differ from the tester's.

**How it showed.** Six answers streamed. One coordinator was killed as an owner and stayed down, and the other two were then killed together twice,
with tokens in between. After the second cut it took 23.4 s until every stream had new tokens; with the fix it takes 3.1 s.

**Cause.** A crash was not taken for a power cut while the request's record had a suspected crash of another coordinator. Only that coordinator's return
resolves a suspicion. Its death therefore counted as one crash, and each cut within 10 s of an assignment as another. The same happened
to three working boards if one lost its power before the others.

**Fix.** That condition is removed. A coordinator that was down at the assignment is ignored until it returns, with or without a suspicion.

**Other attempt.** Ignoring a suspicion only while its coordinator is still down avoided the cost below, but boards that lose their power at different times still isolated answers.

**Cost.** If a third board fails while the previous owner restarts, the next crash of a request that gets tokens looks like a power cut. In 64 combinations of
crash, restart and loop times in virtual time, such a request was always refused, but after 9 to 15 crashes instead of 9 to 11. The most in another run was 21.

Those measurements also showed that [outages of the store hid a fatal request](store-outages-hide-fatal-request.md), with and without this fix.

**Tests.** `PowerCutTest.AnswersThatGetTokensAreNotIsolatedWhileAFormerOwnerIsDown` and `AnswersThatGetTokensAreNotIsolatedIfOneCoordinatorFailsFirst` fail without the fix.
The earlier test killed its coordinator before any request existed. `OwnerCrashTest.FatalRequestThatGetsTokensIsRefusedWhileAFormerOwnerIsDown` checks that isolation and refusal remain.
