# `station setup` succeeded without the device of a shared board that had lost power between its two installations

**Found by** an independent tester of the operator's tools (a model), after a reading of the code had suggested it.

**How it showed.** The command exited 0 without device 1, and no command could add it.

**Cause.** The planned files went only to a board with no node at all.

**Fix.** A planned board gets each of its nodes that it does not report.

**Cost.** None.

**Test.** `test_repeated_setup_and_recovery_of_a_shared_board` in `tests/boards/test_board_choice.py`.
