# A board that one station had excluded became a coordinator of another

**Found by** an independent tester of the boards (a model).

**How it showed.** `station setup` gave the re-imaged board the new station's secrets without a warning. `board approve --coordinator`
asked nothing while the first station was unreachable.

**Cause.** `station setup` never read the boards' history, and `board approve` asked only if its own station's history was unknown.

**Fix.** `station setup` asks the other stations once about all planned boards, prints their records before its question, and refuses
an excluded board. `board approve --coordinator` asks if any station has not answered.

**Cost.** An excluded board cannot be one of a station's first devices either, because a set-up records no reason. A set-up waits for
the timeouts of unreachable stations, and with `--yes` it goes on without their history.

**Test.** `test_excluded_board_gets_no_secrets_of_another_station` in `tests/boards/test_board_choice.py`.
