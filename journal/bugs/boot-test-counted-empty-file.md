# The test of a boot counted an unwritten file as saved

- **Found by.** One of six runs of the cluster tests.
- **How it showed.** In `test_boot_keeps_the_disk_cache_and_an_unwritable_card_stops_no_board_and_no_update`, one of a coordinator's three block files was missing after its boot.
- **Probable cause.** The test cuts the power as soon as a file's name appears, while further files are being saved. A file is created before it is written, and a start deletes an empty one. The lost file's size was not recorded.
- **Fix.** The test counts only files that have content. It still fails if a boot deletes any of those.
- **Cost.** None.
