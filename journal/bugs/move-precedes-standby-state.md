# An answer returned to a slow port before its state had arrived

- **Found by.** A leader's port at a tenth of 100 Mbit/s, with `small` and 25 streams.
- **How it showed.** One answer waited 8 to 23 s after the coordinator was reinstated. With temporary logging, one of nine runs had a gap of 12.7 s: the answer moved 1.9 s after the reinstatement, and its new owner had none of its 30 positions.
- **Cause.** A reinstated coordinator becomes the standby of a third to a half of the answers at once. An owner reported a standby as up to date once it had *sent* the state, with up to 4 MiB still queued, which is over 3 s on that port.
  The new owner recomputed the positions over the same port, in bulk rounds. Its peers had only interactive rounds to compare with, and it was demoted only after 10 s.
- **Wrong guess.** A prefix lookup, which waits up to 30 s for a peer whose send queue is full. The log shows that the lookup had ended.
- **Fix.** Load reports travel behind the standby's updates, so each now carries a tick that the peer echoes. A standby whose echo is 0.5 s old is stale, and the balancer moves nothing to it. A standby of 0.4.0 echoes nothing, and is treated as before.
  Six runs after the fix had largest gaps of 2.2 to 2.9 s, on four cores of a busy machine. At the earlier rate they alone would prove little.
- **Not chosen.** A smaller limit on the send queue, because the socket and the switch hold data too. A comparison of bulk with interactive rounds, because devices prefer the latter, so healthy owners of prompts would be demoted.
- **Remains.** A new prompt can still go to that coordinator. Its rounds look like those of a prompt that waits for the peers' answers, and such first tokens took up to 14 s.
- **Test.** `EngineStandbyTest.StandbyIsStaleUntilItsStateHasCrossedASlowLink`.
