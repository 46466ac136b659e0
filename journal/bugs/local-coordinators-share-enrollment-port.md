# `codedlm up` failed on port 7400 in a cooperative that permits loopback

- **Found by.** An independent tester of the clients (a model).
- **Symptom.** With three coordinators, one exited with "cannot listen for HTTP on 127.0.0.1:7400".
- **Cause.** Each coordinator with a cooperative's certificate started the enrollment server, whose port is fixed.
- **Fix.** A coordinator that listens on loopback starts none, because no board can reach it.
- **Cost.** None.
- **Test.** `test_local_station_starts_in_a_cooperative_that_permits_loopback`.
