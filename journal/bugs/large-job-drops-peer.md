# One large job on a slow link made the host return all of its station's jobs

- **Found by.** An independent tester of the fleet (a model), by reading. Simulated stations showed it.
- **How it showed.** At 250 kbit/s, a job with a schema of 128 KiB took 4 s to arrive. The host returned that job and the one that it was running.
- **Cause.** The home station's offers waited behind the job's frame, and the host took 3 s without a whole frame for a failure.
- **Fix.** A short message announces each frame of 8 KiB or more. The receiver then waits up to 60 s for the next frame.
- **Cost.** One new message, which 0.5.0 ignores, so a host of 0.5.0 still has the bug. A station that fails during such a frame is noticed only when its connection closes, or after 60 s.
- **Not chosen.** Reporting partial frames through `Transport`, which every transport and multiplexer would implement for this one user.
- **Test.** `FleetGeneratorTest.HostKeepsItsJobsWhileALargeJobArrivesOnASlowLink`.
