# One board that could not install the package stopped the upgrade of all later ones

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** With a read-only card in device 0, each run of `codedlm upgrade` ended there, and five healthy devices kept 0.5.0.
- **Cause.** The command returned its first error, and the next run selected the same board.
- **Fix.** It skips one such device, counts it as stopped in later restart checks, and names it at the end.
- **Cost.** A package that no board can install is tried on two boards, or on all remaining devices if the station has only one to spare.
- **Test.** `test_one_device_that_cannot_install_the_package_blocks_no_other` in `tests/maintenance/test_upgrade_order.py`.
