# A coordinator without the store served finished answers to revoked keys

- **Found by.** A reading of the code and the manual (by a model).
- **How it showed.** The manual admitted it as an exception. It also held for the replaced administrator's key.
- **Cause.** A read went on with the mirror's keys if the store did not answer.
- **Fix.** Such a call gets 503, except on a short list of diagnostic routes that return nothing of a user. A new route needs the store unless it is added to
  that list.
- **Cost.** While the store has no quorum, nobody reads a finished answer, a file or evidence through the API.
- **Test.** `ApiHandlerTest.NoKeyReadsAUsersDataUnlessTheMirrorIsCurrent`.
