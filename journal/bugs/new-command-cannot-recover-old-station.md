# The errors for a broken station of 0.4.0 pointed at each other

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** With two coordinators broken, `board approve --coordinator` said to upgrade the station first, and `upgrade` failed for the lack of a majority. A station of 0.5.0 recovers.
- **Cause.** The error named no way to upgrade, and the rolling one needs a store.
- **Fix.** The error names the coordinator, and the same steps as `upgrade`: stop, install and start. Those need no store, and the recovery works after them.
- **Cost.** None known.
- **Test.** `test_station_of_an_unsupported_release_gets_the_steps_of_its_upgrade`.
