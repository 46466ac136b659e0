# A write of the replaced administrator's key was stored after the key change

- **Found by.** The author of [the commands' key check](lagging-replica-commits-replaced-key.md) (a model), by reading. A unit test with a stalled store showed it.
- **How it showed.** A submission, an upload, a batch, a file's deletion or a cancellation that waited for a stalled etcd member was committed after the key change had been confirmed. Its client got 401.
  The replaced key could so cancel a user's request.
- **Cause.** These transactions were conditional on a user's key record. The administrator has none, because that key is in the spec.
- **Fix.** `RequireValidKey` checks the caller's key each time that such a write is planned, and makes its transaction conditional on the spec's revision. That check also covers member keys.
- **Cost.** One comparison in each of these transactions, and one more key check for each plan. A write that races with any change of the spec is planned again.
- **Test.** `RequestLogTest.AdministratorsKeyChangeFencesWritesInAStalledStore` and `ApiHandlerTest.AdministratorsWritesCheckTheKeyWhenTheyArePlanned`.
