# `station update` rolls out an HTTPS certificate that locks out the operator's commands

- **Found by.** An independent tester (a model).
- **How it showed.** Coordinators with IP addresses took a trusted `https_certificate_file` for a DNS name. Every command then failed, and the update blamed the store.
- **Cause.** The commands check the certificate against the coordinator's `host`, and no check before the rollout did.
- **Fix.** The coordinator that receives an update with a new `https_certificate_file` refuses it unless its own file lists its host.
  `station update` and `station export` print each failed call's error, which `FetchSpecReplies` had discarded. Commands without `--url` ignored `CODEDLM_CA_FILE`, and now try it after the system's CAs.
- **Rejected.** The errors in the text of each poll, because a changed text restarts the timeout. `CODEDLM_CA_FILE` instead of the system's CAs, because a revocation would then miss a station with a public certificate.
- **Cost.** A second TLS handshake for each call to a station that only `CODEDLM_CA_FILE` certifies.
- **Open.** The other coordinators' files and the certificate's issuer are not checked before the rollout. `test_update_refuses_a_certificate_that_lacks_another_host` is expected to fail.
  So is `test_command_for_a_cooperative_trusts_the_ca_file_option`, because the clients for a cooperative's stations get the variable, but not `--ca-file`.
- **Tests.** `test_update_refuses_a_certificate_that_lacks_the_host`, `test_update_names_a_certificate_that_it_does_not_trust` and `test_operator_commands_trust_the_ca_file_variable`.
