# Without the store, `status` advises checking the version of each device (open)

- **Found by.** An independent tester (a model).
- **How it showed.** While the coordinators reported a loss of the store, `status` printed "device 0 answers, but is not usable; check its version" for a healthy device of the same version.
  It also does after a restart of one coordinator without a majority. The first reason names the store correctly.
- **Cause.** `CheckDeviceState` gives that advice for every unavailable device that answers pings. Coordinators that have not loaded the store report all devices as unavailable.
- **Why it is open.** No fix was tried.
- **Test.** `test_status_does_not_suspect_the_version_of_a_device_during_a_store_loss` in `tests/store/test_outage_messages.py` is expected to fail.
