# `cooperative renew` failed when a coordinator lacked the store for a moment

- **Found by.** `test_restored_renewal_yields_to_a_later_one_in_the_store`, in 1 of 10 runs with several stations on one core.
- **How it showed.** One coordinator answered 503, "a majority of the coordinators does not answer", and the command exited with 1.
- **Cause.** Other commands try each coordinator in turn. A renewal must go to the coordinator whose certificate it renews, so it had
  one attempt, and an election or a stall of that coordinator's store member failed it.
- **Fix.** `StationClient::SendCommand` takes a retry timeout, which is 20 s for a renewal. All attempts have the same revision and
  idempotency key. A coordinator that cannot be reached at all still fails at once.
- **Cost.** Without a store, the command fails 20 s later.
- **Test.** `CommandRetryTest`.
