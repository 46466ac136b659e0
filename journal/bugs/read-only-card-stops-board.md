# A board with a read-only card never started its device again

- **Found by.** An independent tester of the boards' environment (a model).
- **How it showed.** The agent exited at every start with "cannot remove .../disk-cache: Read-only file system".
- **Cause.** It [tried to erase its own disk cache](board-boot-erases-disk-cache.md), and took every failed write at its start for fatal.
- **Fix.** A board that has a node starts it whatever write fails: an erasure, the copy of the root, or an unfinished revert, which it repeats every 30 s.
- **Cost.** None.
- **Test.** `tests/boards/test_cards.py`.
