# `board approve` succeeded for a board that could not store its files

- **Found by.** An independent tester of the operator's commands (a model).
- **How it showed.** With a read-only card, the command printed "The board is now coordinator-2" and revoked the former board. The node stayed `unavailable`, and only the new board's log had the cause.
  An automatic takeover used the same check, so such a spare could also take a slot before a healthy one.
- **Cause.** A blank board reported nothing about its card.
- **Fix.** It reports an error if it cannot open a file for writing, or has less than 1 MiB free. `FindBoard`, which selects the board for every setup, approval and takeover, refuses a board with an error. `board list` prints it.
- **Rejected.** A probe file would wear the card of a spare that waits for years.
- **Wrong guess.** That `access(W_OK)` detects a read-only card; see [the same mistake in the store](read-only-voter-leaves-cluster.md).
- **Cost.** None known. A card that fails after the approval still shows only as an `unavailable` node.
- **Tests.** `test_spare_with_a_full_card_is_refused_until_it_has_space` and `test_ext4_error_is_detected_on_a_voter_and_on_a_spare` in `tests/boards/test_cards.py`.
