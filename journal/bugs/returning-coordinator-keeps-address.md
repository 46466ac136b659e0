# A replaced coordinator's board keeps a static address

- **Found by.** An independent tester of the store (a model).
- **How it shows.** A board whose operating system has the coordinator's address returns after a spare has taken over. Both answer for that address, and about
  half of the calls to the successor fail.
- **Cause.** The agent removes only an address that it has added.
- **Still open.** Removing the board's only address would cut it off for good, and the network manager can restore it. Give the boards other addresses than the
  coordinators', or unplug the former board.
- **Test.** `test_replaced_coordinator_releases_a_static_address` in `tests/boards/test_maintenance_waits.py` is expected to fail.
