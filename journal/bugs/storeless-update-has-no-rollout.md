# An update without the store reaches the store without its rollout

- **Found by.** An independent tester of the store (a model).
- **How it shows.** A broken option from such an update stays in the spec, although each board reverts it. A move to another subnet is reported as complete
  while two boards are on trial, and they revert if the third then loses its power for longer than the timeout.
- **Cause.** The record travels in the coordinators' files, which omit the rollout. So the store has nothing to roll back to, and nothing to wait for.
- **Still open.** A copy with a rollout could also restart a finished one from an old card, so the copies need an order for rollouts first. Run `station update
  --all-at-once` again on the station's LAN, with the edit undone if it was broken.
- **Test.** `SpecRecordTest.KnownIssueUpdateWithoutTheStoreIsCommittedWithoutItsRollout` shows the cause.
