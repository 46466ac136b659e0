# A replaced coordinator's board kept the secret weight keys and users' requests, also when it became a device

**Found by** an independent tester of the boards (a model).

**How it showed.** A replaced coordinator's board returned, became a spare, and was approved as a device, which is not kept secure. It
still had a byte-identical copy of the Freivalds keys in use, and a user's request in its etcd log.

**Cause.** `RemoveNode` deleted only the node's credentials, and `InstallNode` erased only the data of the new role.

**Fix.** `RemoveNode` renames the node's directory to `removed-ROLE`, erases the data that its configuration names, and then deletes the
directory. Each start of a board finishes that work, and erases the data under `data/` of a role that the board does not have, which
covers boards that earlier versions left. A new node also starts empty in a custom `data_directory`. There the board removes only the
entries that a node writes, because the operator may have named a directory with other content.

**Cost.** The first version of this fix could [erase a current store](stale-replacement-erases-store.md). A replaced coordinator's disk is no longer a last copy of the store or of evidence. The files are unlinked and not
overwritten. Data that an earlier version left in a custom directory cannot be found, because its configuration is gone.

**Tests.** `BoardDirectoryTest.StartErasesOnlyTheDataOfAFormerCoordinator`, and
`BoardDirectoryTest.UpdateKeepsTheDataAndARemovedOrNewNodeDoesNot`, which replaces a test that expected the data to remain.
