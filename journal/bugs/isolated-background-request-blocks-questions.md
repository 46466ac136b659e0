# An isolated background request blocks isolated questions

- **Found by.** An independent tester of the core (a model).
- **How it showed.** A question with three crashes stayed queued for the 90 s of the observation, while 84 later questions completed. One coordinator ran nothing.
- **Cause.** An older flex request was isolated first. Its owner paused it for the other questions, so it never got the token that clears its crashes.
- **Fix.** A background request that needs isolation waits in the queue while any foreground request can run.
- **Rejected.** Omitting paused jobs from crash reports. The control loop learns of the end of a pause up to 0.1 s late, so a fatal request could crash its owners unblamed.
- **Cost.** That background request waits for an idle station.
- **Test.** `OwnerCrashTest.BackgroundRequestIsIsolatedOnlyAfterTheForegroundRequests`.
