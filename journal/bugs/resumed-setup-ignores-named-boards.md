# A repeated `station setup` ignored the boards that it named, and gave the secrets to another

**Found by** an independent tester of the boards (a model).

**How it showed.** The operator interrupted a set-up with the wrong coordinator, and ran it again with the right names and `--yes`. The
board that was named as a device became the coordinator.

**Cause.** With a stored plan, the selection was neither used nor compared.

**Fix.** A selection that differs from the plan revises it. If all planned boards are still blank, the plan is made anew. Otherwise a
blank or absent board can be exchanged, and one that runs its nodes cannot. The successor of an absent board gets the next generation,
which revokes whatever that board may have received.

**Cost.** The plan's file has an optional `generation`.

**Test.** `SetupPlanTest.InterruptedPlanFollowsTheNamedBoards`, and `test_repeated_setup_and_recovery_of_a_shared_board` in
`tests/boards/test_board_choice.py`.
