# In a partly upgraded station, a coordinator's drain succeeded while a client still streamed from it

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One request was held by the station's drain, and its client waited on coordinator 0. `drain --coordinator 1`, for a
coordinator of 0.3.0, reported success at once, and a stream from it ran for another 46 s.

**Cause.** A held request may be waiting for the upgrade of the coordinator that is being drained, so the drain tolerates as many waiting
clients as the station has held requests. An earlier version does not say for which requests its clients wait, so a request held elsewhere
excused a running stream.

**Fix.** Before it tolerates any client, the drain lists the unfinished requests. It then waits until each of those has ended or is among
the `held_request_ids` of `/v1/maintenance`. Waiting for `running_requests` to be 0 was rejected: a busy station may never reach that, and it is
also 0 while a request passes from one owner to the next.

**Failed attempt.** The first fix compared counts. A listed request that was queued but not held went unnoticed if a later request was held
and no listed one ran. The ids replace the count `held_requests`, which no release reported.

**Cost.** In this case the drain also waits for the earlier answers of other coordinators' clients.

**Tests.** `test_held_request_does_not_end_the_drain_while_another_is_unfinished`,
`test_later_held_request_does_not_end_the_drain_while_an_earlier_one_is_queued` and
`test_drain_waits_neither_for_held_requests_nor_for_later_ones` in `tests/maintenance/test_upgrade_order.py`;
`test_maintenance_state_lists_held_requests_by_their_api_ids` in `tests/maintenance/test_drains.py`.
