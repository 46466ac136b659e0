# `codedlm up` never reports a station with a quarantine as ready

- **Found by.** An independent tester of unattended operation (a model).
- **How it showed.** After a restart of such a station, `up` wrote no `cluster.json` until the coordinator was released.
- **Cause.** It waited for the `/healthz` of every coordinator, which is 503 in quarantine.
- **Fix.** It does not wait for that of a coordinator in quarantine, just as it does not wait for an excluded device.
- **Cost.** None.
- **Test.** `test_station_with_a_quarantine_starts_again`.
