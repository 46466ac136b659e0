# A rolling update restarted a briefly stalled coordinator while it had clients

- **Found by.** A model that looked for the cause of one stream that broke 10 s into a `station update` on an overloaded host.
- **How it showed.** A draining coordinator with a stream was paused for 1.4 s on a station of board agents. Its board restarted it within that time. Without the pause, the drain waited for the stream.
- **Cause.** Only a coordinator itself can end its drain, unless it is down, and the others took it for down after 1 s without a heartbeat.
- **Fix.** They wait until it has been silent for 10 s, unless its board reports that it cannot run. The stream then survived five pauses of 1.4 to 6 s.
- **Cost.** An update that starts just after a coordinator has failed waits up to 10 s.
- **Wrong guess.** That a timeout of 10 s had closed the stream. The HTTP server has none for a response, and `store_timeout` closes streams only after about 12 s without the store.
  The 10 s fit the period of a settled board's reports, after which it learns of its release. No log of the first case was available, so this cause is not proven for it.
- **Test.** `RolloutPlannerTest.BrieflySilentCoordinatorIsNotRestarted`.
