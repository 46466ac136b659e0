# A small board's first report refused an acknowledged request

- **Found by.** The fix for [limits that ignored the reported memory](limits-ignore-reported-memory.md) left it open.
- **How it showed.** A request with `max_tokens = -1` that was acknowledged before a small board had reported its memory was refused at that report, even if the board was only 1% smaller.
- **Cause.** One limit, a third of the station's cache blocks, decided both whether a request is accepted and whether it can run. The devices had room for nearly three such requests.
- **Fix.** Heartbeats carry a second limit: the whole lowered capacity, up to what the engine's own admission allows. A request between the two limits runs alone on its owner, within the station's total.
  New requests still get the first limit. A heartbeat of 0.5.0 has only the first, which then serves as both.
- **Not chosen.** Delaying acknowledgements until every device has reported would refuse requests whenever a device is down, and a small board can also arrive later.
- **What remains.** If more than (n - k) / 2 boards report less than a third of the configured cache memory, a request that exceeds all of it is refused. The devices cannot hold it.
- **Measured.** One device of 11 came back with half its cache memory while five such requests ran or waited. 0.5.0 refused all five. All now complete, and equal the reference.
- **Cost.** One more field in each heartbeat. A request between the two limits delays the other requests of its owner.
- **Test.** `QueueingTest.AcknowledgedRequestsRunAfterSmallBoardsFirstReportTheirMemory`.
