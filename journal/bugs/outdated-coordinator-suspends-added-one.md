# A coordinator that missed an update stops the coordinator that the update added

- **Found by.** An independent tester of the boards' fixes (a model).
- **How it showed.** A fourth coordinator was added while the third was off. When the third returned with its former files, the fourth
  stopped within 15 s. No data was lost.
- **Cause.** The fix of [removed-coordinator-keeps-old-key](removed-coordinator-keeps-old-key.md) suspends a coordinator that a server does not
  have in its configuration, and the board obeys any one server although two others say that it is in use.
- **Open.** No fix has been tried. The removed coordinator that went on serving with a replaced key was the worse fault, so that fix stays.
  The board could weigh the replies, or the servers could compare the age of their configurations.
- **Test.** `tests/boards/test_added_coordinator.py`, which is expected to fail.
