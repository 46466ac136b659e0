# Signing an old removal again removed the station that had taken its name

- **Found by.** An independent tester of the registry's fixes (a model).
- **How it showed.** A backup's sync made a healthy new station refuse all member keys.
- **Cause.** The first fix of [stale-enroll-undoes-removal](stale-enroll-undoes-removal.md) gave every removal of 0.3.0 the new,
  high serial as soon as one station had replied. That station need not know the successor.
- **Fix.** An old removal is signed again only when an active record with the same name and CA has replaced it. A removal is
  delivered only to the directory with its CA.
- **Still open.** A stale copy can undo a removal of version 0.3.0 or earlier at the other stations until the next sync of an upgraded copy. If
  it is upgraded itself, that lasts at most one round of its own sync. The first fix was the failed attempt: the store and earlier versions keep
  only the highest serial of a name, and raising that of an old removal is what removed the successor.
- **Tests.** `RegistryTest.ARemovalThatLosesIsRememberedOnlyForItsCa`. The tester's script, which needs version 0.3.0, passes.
  `RegistryTest.KnownIssueStaleCopyOutranksARemovalOfAnEarlierVersion` is expected to fail.

Closed in 0.5.0 ([member-revocations](../member-revocations.md)): stations disconnect for any removal that they have merged, and a saved directory has a permanent record of it. `RegistryTest.StaleCopyDoesNotUndoARemovalOfAnEarlierVersion` passes.
