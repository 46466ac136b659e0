# `codedlm replace --coordinator` issued a generation that the voters refuse

**Found by** a developer of the boards' software (a model), by reading the code.

**How it showed.** After two boards had been approved as coordinator 1, `replace` issued generation 1 for a manually installed host. The store had 2.

**Cause.** `replace` asked the station only for a device's generation. That was harmless until the voters began to
[refuse a replaced coordinator](replaced-pair-blocks-station.md).

**Fix.** In a cooperative's station, `replace` asks for the coordinator's generation too. Without the store it uses the Unix time, as an approval does.

**Cost.** The command waits for the timeouts of coordinators that do not answer.

**Test.** `test_replacement_of_a_coordinator_outranks_an_approved_board`.
