# A stopped agent leaves the coordinator's address on its board, so the spare never starts (open)

- **Found by.** An independent tester (a model).
- **How it showed.** After `apt remove codedlm` on a coordinator's board, a secured spare took over and stayed `unavailable`. Only its log said that another machine has the address.
  Switching the former board off, or starting its agent, ends that.
- **Cause.** The agent adds the address with an infinite lifetime, and only a running agent removes it.
- **Why it is open.** No fix was tried. A removal at the agent's exit misses a crash, and a short lifetime would cover it. Both take the address away while a package is installed, which can cut an SSH session that uses it.
- **Test.** `test_stopped_agent_releases_the_address_of_its_coordinator` in `tests/boards/test_spares.py` is expected to fail.
