# After `store accept-loss`, searches returned a replaced dose until the restored library was indexed

- **Found by.** An independent tester of the operator's fixes (a model), in the fix for [a replaced document after a recovery](recovery-serves-replaced-dose.md).
- **How it showed.** The restored cards lacked a replaced dose and 86 MB of text. Once the store ran, searches returned the former dose for 14 s.
- **Cause.** An index serves its former revision during an update. That is right for `library add`, which confirms only afterwards, but a recovery installs a revision that was confirmed long before.
- **Fix.** A coordinator that gets an exchange while it has no store serves no search until its index is current.
- **Not chosen.** Never serving a former revision would stop all searches during each large `library add`.
- **Cost.** After a recovery, searches get status 503 for the time of that update.
- **Test.** `LibraryReplicaTest.FormerRevisionIsServedDuringAnUpdateExceptInARecovery`.
