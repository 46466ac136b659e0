# A replaced coordinator's board keeps a static address

- **Found by.** An independent tester of the store (a model).
- **How it showed.** A board whose operating system has the coordinator's address returned after a spare had taken over. Both answered for that address, and about
  half of the calls to the successor failed. If the former board had the address first, as after a power cut, the successor never started.
- **Cause.** The agent removed only an address that it had added.
- **Fix.** At the coordinator's erasure, the agent saves such an address in `released-address`, and from then on removes it whenever it appears. If no erasure
  follows within 15 s of the suspension, it removes the address too, and restores it only if the suspension ends and no other machine answers for it.
- **Rejected.** Removal at the suspension would cut the board off before the reply that permits the erasure. Removal only while another machine answers would block a
  successor that boots later.
- **Cost.** Until the removal, both boards answer for up to 15 s.
- **Also fixed.** The kernel deletes an address's routes with it, so a restored address had no gateway. The agent now saves and restores the interface's routes
  (`HostAddressesTest.RestoredStaticAddressHasItsRoutes`).
- **Regression.** A tester of the fix (a model) saw a second address in the subnet vanish with the first. The agent now sets `promote_secondaries` on the interface, which the same test checks.
- **Open.** A board without a second address is unreachable afterwards. Any address that the agent chose could belong to a machine that is off, or to the DHCP range.
  `test_board_keeps_an_address_after_it_has_released_its_only_one` is expected to fail.
- **Failed attempt.** A link-local address conflicts with neither. With 169.254.7.7/16 and a route to its former subnet, a blank board still found no station in 15 s, nor in 15 s more
  with a route to 169.254.0.0/16 on the coordinator. The announcements go to the subnet's broadcast address. Every board and the operator's computer would also need that route.
- **Tests.** `test_replaced_coordinator_releases_a_static_address` and `test_replaced_coordinator_releases_a_static_address_that_blocks_its_successor` in
  `tests/boards/test_maintenance_waits.py`.
