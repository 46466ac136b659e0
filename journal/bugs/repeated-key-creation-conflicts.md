# A repeated key creation got 409 while the first was in flight

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** Two coordinators got the same call with the same nonce in different seconds. One answered 409, in 4 of 40
  trials. Had the other response been lost, nobody would have held the key.
- **Cause.** The key derives from its creation time, which the repeat chose before the first call's record existed.
- **Fix.** After a conflict, the call derives the key again from the stored record's time.
- **Cost.** None.
- **Test.** `ApiHandlerTest.RepeatedKeyCreationAdoptsTheTimeOfACommitInFlight`.
