# Signing an old removal again removed the station that had taken its name

- **Found by.** An independent tester of the registry's fixes (a model).
- **How it showed.** A backup's sync made a healthy new station refuse all member keys.
- **Cause.** The first fix of [stale-enroll-undoes-removal](stale-enroll-undoes-removal.md) gave every removal of 0.3.0 the new,
  high serial as soon as one station had replied. That station need not know the successor.
- **Fix.** An old removal is signed again only when an active record with the same name and CA has replaced it. A removal is
  delivered only to the directory with its CA.
- **Cost.** A stale copy can undo an old removal for one round of its own sync, or, if it still runs 0.3.0, until the next sync of
  an upgraded copy.
- **Test.** `RegistryTest.ARemovalThatLosesIsRememberedOnlyForItsCa`. The tester's script, which needs version 0.3.0, passes.
