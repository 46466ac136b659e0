# One outage of a station's uplink counted as three crashes, and got a started answer refused

**Found by** an independent tester of peer stations (a model).

**Symptom.** A paused station answered through three peers, and lost its uplink for 5 s. One answer never continued.

**Cause.** The silent peers were dropped one by one, and each handed the job to the next silent one. After three losses a job stays at home until
its next token, which a paused home never produces.

**Fix.** A loss does not count if the peer had been silent for 1 s when it got the job. Any other loss counts only until the peer is heard
again with the same process id, which offers now carry.

**Rejected.** Counting a crash only when a new process appears. A restart takes seconds, in which the job could crash every other peer.

**Cost.** One new field in the offer. Peers of 0.2.0 and 0.3.0 send no process id, so their crashes are forgotten when they return.

**Tests.** In `FleetGeneratorTest`: `OneOutageCountsOnceAlthoughThreePeersStayUnreachable` and `RepeatedLinkOutagesDoNotKeepAJobAtAPausedHome`.
`JobThatCrashesThreePeersInARowStaysAtHome` still passes.
