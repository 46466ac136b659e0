# A test of an interrupted `station update` waited for a file that exists for 40 ms, and so sometimes never interrupted the command

**Found by** CI, which refused a change because `test_interrupted_change_of_the_key_and_of_the_addresses_continues` failed once.

**How it showed.** `interrupt_update` timed out after 300 s, "waiting until board-0 has new files". The command's own output said
that it had restarted all three coordinators and written the new key.

**Cause.** The test polled the content of `*/*.toml` in the board's directory every 20 ms. `--new-api-key` changes only the file
`api-key`, so those files are the same before and after. The test passed only because the pattern also matched `staging/`, in which
the board assembles the new files. In three measured runs that directory was visible for 34, 41 and 45 ms. A poll that missed it
waited for ever, and one that listed it just before its removal would have raised `FileNotFoundError`. A poll that saw it could also
kill the command before the board had installed anything. The product was not at fault here, although the same scenario has
real faults, which were the first suspects.

**Fix.** The test polls the node's `.digest`, which covers every file, changes atomically with them, and stays changed. In the same
three runs the command still had 7 to 8 s to run at that point. The test also asserts that its signal ended the command, and it fails
at once if the command has exited.

**Cost.** None.

**Test.** The test itself, and `test_interrupted_update_that_breaks_nodes_is_rolled_back`, in `tests/boards/test_update.py`.
