# `enroll` wrote a replaced key if the backup lacked one CA file

- **Found by.** An independent tester of the fixes to the operator's tools (a model).
- **How it showed.** In an old backup, `coordinator-0/coordinator-ca.pem` was missing or empty. `enroll` wrote the replaced key, although the coordinators were reachable.
- **Cause.** A failed TLS set-up counted as a coordinator that does not answer, so the [probe with the authority's files](storeless-approval-restores-api-key.md) did not run.
- **Fix.** That probe runs whenever the first one gets no answer.
- **Cost.** If all coordinators are off, `enroll` waits for two timeouts of 5 s instead of one.
- **Test.** `test_enroll_checks_the_key_without_the_ca_file_of_coordinator_0`.
