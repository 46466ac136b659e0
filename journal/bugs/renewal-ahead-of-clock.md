# A renewal from a clock that is ahead installs certificates that are not yet valid

- **Found by.** An independent tester of the boards' environment (a model).
- **How it showed.** With 30 days, clients refused the station, whose health was `ok`. A second renewal with the right clock repaired it.
- **Cause.** A certificate started one day before the operator's clock.
- **Fix.** The root and the HTTPS certificates start 400 days before it, which covers a wrong year. Their expiry is unchanged.
- **Wrong guess.** Phones would refuse a validity above 398 days. That limit is only for preinstalled roots. Under a root that the user has added, Safari accepted 800 days in
  [Michal Špaček's measurement](https://www.michalspacek.com/validity-period-of-https-certificates-issued-from-a-user-added-ca-is-essentially-2-years), and iOS's limit is 825. These certificates have 796. No phone was tested.
- **Cost.** A certificate from a clock that is ahead expires that much later.
- **Open.** A clock that is over 400 days ahead. A board's clock can lag by any amount, so it cannot refute the operator's, and iOS permits only 29 more days.
  `test_renewal_with_a_clock_that_is_years_ahead_installs_a_valid_certificate` is expected to fail.
- **Test.** `test_renewal_with_a_clock_that_is_ahead_installs_a_valid_certificate` in `tests/boards/test_certificates.py`.
