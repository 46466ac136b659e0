# Recomputations are not balanced (open)

- **Found by.** A developer (a model), in the [runs at the memory limits](../scaled-limits.md).
- **How it shows.** After a re-encoding or a power cut, one coordinator had 0 to 2 requests for over 40 s, while the others recomputed 4 to 12 each. The largest token gap after the re-encoding was 171 s.
- **Cause.** Started answers go to the coordinators that are ready at that time. The balancer moves an answer only to a current standby, and an engine reports the standby of each admitted session that is not decoding as stale.
- **Wrong guess.** That recomputations count as prompts, which stop all moves. They do not.
- **Why it is open.** A waiting session could move without a standby, but its progress report does not say whether it waits for rows, or for blocks on its owner's disk, which a move would lose.
  The gain is unmeasured, because all owners share the devices.
- **Test.** `OwnerBalancerTest.KnownIssueWaitingRecomputationsDoNotMoveToAnIdleOwner`. The answers move once they decode.
