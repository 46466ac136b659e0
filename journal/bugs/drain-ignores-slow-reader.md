# A coordinator's drain succeeded while a client still read a finished answer

- **Found by.** Two independent testers of the fixes to the operator's tools (models).
- **How it showed.** A drained station held one request. `drain --coordinator` called a restart safe while a client on a link of 200 kbit/s was receiving a finished answer, and the restart cut its stream.
- **Cause.** The [exemption of held requests](drained-station-blocks-update.md) knew only the number of the coordinator's clients.
- **Fix.** `/v1/maintenance` has `open_held_answers`, and the drain waits for all other clients.
- **Cost.** One more member.
- **Still open.** A coordinator of 0.3.0 or earlier does not report that number, so during an upgrade its slow readers are still missed. No change of this version can add it there.
- **Tests.** `test_coordinator_drain_waits_for_a_slow_reader_beside_a_held_request`. `test_held_request_does_not_end_the_drain_while_a_finished_answer_is_read` is expected to fail.

**Closed in 0.5.0** by the [cluster version](../cluster-version.md). A rolling upgrade starts from 0.4.0, which reports the clients of held requests (`test_held_request_does_not_end_the_drain_while_another_answer_is_read`).
