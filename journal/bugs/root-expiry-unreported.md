# `cooperative renew` and the health ignored the expiry of the root

- **Found by.** An independent tester of the boards' environment (a model).
- **How it showed.** With an expired root, the renewal printed a date 13 months ahead and the health was `ok`, while every client refused the station.
- **Cause.** A certificate could outlast the root, and only its own date was reported.
- **Fix.** A certificate ends with the root at the latest, so the health warns 30 days before. The renewal warns in the root's last 397 days, and fails after
  them.
- **Cost.** None. No command replaces a root.
- **Test.** `test_no_certificate_outlasts_the_root_and_a_renewal_reports_its_expiry` in `tests/boards/test_certificates.py`.
