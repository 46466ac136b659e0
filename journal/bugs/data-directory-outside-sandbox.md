# An update moved the devices' data to a directory that their unit cannot write

- **Found by.** An independent tester of the operator's tools (a model), under systemd.
- **How it showed.** `station update` succeeded with `data_directory = "/srv/ssd/device"`. Every device then served from memory and stored no witness, so with one coordinator off, every question got 503.
- **Cause.** The units have `ProtectSystem=strict`, which the manual did not say, and a device that cannot write still counts as working.
- **Fix.** Before it stops a node, the agent creates a changed data directory and checks its access. Otherwise it [rejects the update](full-card-hangs-update.md), and names `ReadWritePaths`.
- **Also fixed.** A final slash, as in `/var/lib/codedlm/device/`, kept a packaged directory from being moved into the board's own (`BoardDirectoryTest.PackagedDirectoryWithAFinalSlashIsRelocated`).
- **Cost.** None. A manually installed host has no such check, and only the health reports its disk.
- **Test.** `BoardDirectoryTest.NewDataDirectoryMustBeWritable`.
