# The test of the library after a recovery failed once in eight runs

- **Found by.** A developer (a model), by repeating the new tests.
- **How it showed.** The second approval reported a lost revision of the store.
- **Cause.** The test switched off the surviving coordinator first. The other two then confirmed a write before they broke, so the product was right to report a loss.
- **Fix.** The surviving coordinator is switched off last. It still misses the library change, and the assertions are unchanged. That has no cost.
- **Test.** `test_recovery_gives_the_station_the_current_library`.
