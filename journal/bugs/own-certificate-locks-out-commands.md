# `station update` rolls out an HTTPS certificate that locks out the operator's commands

- **Found by.** An independent tester (a model).
- **How it showed.** Coordinators with IP addresses took a trusted `https_certificate_file` for a DNS name. Every command then failed, and the update blamed the store.
- **Cause.** The commands check the certificate against the coordinator's `host`, and no check before the rollout did.
- **Fix.** The coordinator that receives an update with a new `https_certificate_file` refuses it unless its own file lists its host.
- **Cost.** None.
- **Open.** The other coordinators' files and the certificate's issuer are not checked, and `station update` still reports a refused certificate as a missing store.
  `test_update_names_a_certificate_that_it_does_not_trust` is expected to fail.
- **Test.** `test_update_refuses_a_certificate_that_lacks_the_host` in `tests/boards/test_certificates.py`.
