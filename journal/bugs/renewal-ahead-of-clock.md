# A renewal from a clock that is over a day ahead installs certificates that are not yet valid (open)

- **Found by.** An independent tester of the boards' environment (a model).
- **How it showed.** With 30 days, clients refused the station, whose health was `ok`. A second renewal with the right clock repaired it.
- **Cause.** A certificate starts one day before the operator's clock.
- **Why it is open.** A board's clock can lag by any amount, so it cannot refute the operator's. An earlier start would lengthen the validity, which phones limit.
- **Test.** `test_renewal_with_a_clock_that_is_ahead_installs_a_valid_certificate` in `tests/boards/test_certificates.py` is expected to fail.
