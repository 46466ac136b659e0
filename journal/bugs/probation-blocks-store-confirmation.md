# Devices on probation kept users out after a power cut

- **Found by.** An independent tester of the core (a model), before the release of 0.6.0.
- **How it showed.** Six honest devices computed the administrator's answers, while users got 503 with "7 of the required 8 have answered". Three former liars were on probation, and two of them were off.
- **Cause.** [The confirmation of a start](excluded-liars-confirm-restored-backup.md) needed fewer answers for each excluded device. A probation ends that exclusion, but a token's quorum still counts the device as a known liar.
- **Fix.** The store is also confirmed if the devices on probation count as excluded, and their answers are then ignored.
- **Cost.** None known.
- **Test.** `ApiHandlerTest.ExcludedLiarsNeedNotConfirmTheStore`.
