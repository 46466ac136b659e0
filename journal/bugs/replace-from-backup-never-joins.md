# Coordinators that were replaced from a backup never joined

- **Found by.** An independent tester of the fixes of this release (a model).
- **How it showed.** Outside a cooperative, two coordinators broke, and were replaced from a backup of the directory. One got a generation that the survivor refused as revoked, so the store stayed down.
- **Cause.** A regression of b9663b2f. [That fix](manual-replacement-blames-new-host.md) records every replacement, which makes the voters refuse lower generations. Only a cooperative's `replace` avoided those without the store.
- **Fix.** Every coordinator that is replaced without the store gets the Unix time as its generation.
- **Cost.** Such generations depend on the operator's clock.
- **Test.** `test_coordinators_from_a_backup_join_without_the_store`.
