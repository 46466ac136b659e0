# A peer station with full memory accepted jobs, and computed nothing for them

**Found by** an earlier review, and reproduced by an independent tester of peer stations (a model).

**Symptom.** A healthy station delegated two of six jobs to a peer whose memory one long answer filled. They had no token after 30 s, when the other
four were complete.

**Cause.** An offer counted jobs, and noticed full memory only once a job was waiting for it. The home station recalls a job only after 60 s.

**Fix.** The engine reports its part of the blocks and sessions. The fleet subtracts the jobs that it has started there, offers the rest, and
declines a job that exceeds it. Placement keeps within each offer's blocks. An offer also names its mask version, because each constrained job
that a peer declined kept all other jobs away from that peer for a while.

**Rejected.** Reporting the free memory from the engine. That figure lags the jobs that the fleet has just started, so a burst would exceed it.

**Cost.** Three new fields in the offer, which earlier versions ignore. A job for which no peer has memory waits at home. If the home station is
paused, that time counts towards the job's refusal, whereas up to 16 jobs of a burst used to wait at the peer.

**Tests.** In `FleetGeneratorTest`: `PeerGetsOnlyTheJobsThatFitItsFreeMemory`, `HostDeclinesAJobThatExceedsItsFreeMemory` and
`JobOfAnotherMaskVersionBlocksNoPeer`. Also `EngineAdmissionTest.ReportsItsPartOfTheBlocks`.
