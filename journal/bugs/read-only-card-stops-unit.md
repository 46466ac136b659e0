# On Debian 12, the package's units did not start on a read-only card

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** With a card that was mounted read-only, or that ext4 had stopped after an error, systemd failed `codedlm-board` every second with `226/NAMESPACE`. The fix of [the agent's own start](read-only-card-stops-board.md) had been tested only without systemd.
- **Cause.** That release of systemd builds the `/dev` of `PrivateDevices=yes` in a directory below `/tmp`, which is on the card. Later releases use `/run`.
- **Fix.** All three units have `DevicePolicy=closed` instead.
- **Cost.** The nodes can list the board's `/dev`. They still can open only the pseudo devices.
- **Test.** `test_blank_boards_answer_and_change_their_model` in `tests/package` restarts a board with a read-only `/tmp`. The units of manually installed nodes have no such test.
