# One station's batch stopped its peer's audits

- **Found by.** An independent tester of the fleet (a model).
- **How it showed.** While a peer's batch ran, an answer of 5 tokens stayed `pending` for 60 s, and the station's own batch had no result.
- **Cause.** Every hosted job counted as work that audits wait for.
- **Fix.** Heartbeats count the hosted background jobs, and audits disregard them.
- **Cost.** Audits share the devices with those jobs.
- **Test.** `AuditorTest.AuditsRunBesideHostedBackgroundJobs`.
