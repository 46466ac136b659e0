# `station update` deleted the data of every node whose `data_directory` was a relative path

**Found by** an independent tester of the boards (a model).

**How it showed.** With `data_directory = "data"`, an `--all-at-once` update of two harmless options exited 0. All three stores and
the devices' witness records were gone, and the station served as a new one.

**Cause.** A relative path is relative to the node's configuration, so the data lay inside the node's directory. A board installs
new files by exchanging that directory for a fresh one, and deletes the former. A relative `model_directory` was lost in the same way.

**Fix.** Before the exchange, the board hard-links the data into the new directory and syncs it, so a power loss on either side of the
exchange keeps it. Moving the data was rejected, because no single rename can move it together with the files, and relocating
it would have needed a migration. A board's report now says that it does this, and `station update` refuses a relative path
while a board has an earlier version. It also refuses to change the coordinators' `data_directory` with `--all-at-once`, which
would start all three with an empty store.

**Cost.** One `syncfs` for each update of a node that has such data, and one more field in a board's report.

**Tests.** `BoardDirectoryTest.UpdateKeepsTheDataAndARemovedOrNewNodeDoesNot`, and `UpdateCheckTest` for the two refusals.
