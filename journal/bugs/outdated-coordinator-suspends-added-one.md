# A coordinator that missed an update stopped the coordinator that the update added

- **Found by.** An independent tester of the boards' fixes (a model).
- **How it showed.** A fourth coordinator was added while the third was off. When the third returned with its former files, the fourth
  stopped within 15 s. No data was lost.
- **Cause.** The fix of [removed-coordinator-keeps-old-key](removed-coordinator-keeps-old-key.md) suspends a coordinator that a server does not
  have in its configuration, and the board obeyed any one server although two others said that it was in use.
- **Fix.** "Not configured" has its own field in the reply, which also names the voter that sends it. The board ignores that field while the
  latest replies of two voters have its coordinator. Only voters count, because several removed coordinators could outvote them. A reply
  does not expire, so the later loss of an updated voter changes nothing.
- **Other options.** Configurations have no order that servers could compare: a rollback or a backup brings an earlier one back.
- **Cost.** A removed coordinator stops only when two voters have the new files. If the added board reboots while one voter is outdated and
  another is off, it has one reply of each kind and stays suspended, which is the safe side. It is no voter, so the station serves without it.
  A removed coordinator of 0.3.0 does not know the field and keeps running, which `station update` reports.
- **Test.** `tests/boards/test_added_coordinator.py`. Its first form required that the board never logs the outdated reply. It now requires
  that the coordinator's process is never restarted after that reply.
