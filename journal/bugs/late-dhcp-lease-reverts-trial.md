# A slow DHCP lease after a power cut rolled back a valid update

- **Found by.** An independent tester of the boards' environment (a model).
- **How it showed.** A coordinator's board booted during its trial, had no address for 6 s, and reverted with "no interface is in its network".
- **Cause.** The grace of 5 s for errors started with the agent, which does not wait for a network.
- **Fix.** While the board has no IPv4 network at all, its trial starts again. A wrong subnet still fails after 5 s.
- **Cost.** None.
- **Test.** `test_trial_survives_a_boot_with_a_late_dhcp_lease` in `tests/boards/test_update.py`.
