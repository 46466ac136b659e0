# `enroll` in a backup wrote a revoked generation

- **Found by.** An independent tester of the store (a model).
- **How it showed.** After `replace --device`, `enroll` in an earlier copy of the directory succeeded with generation 0. Installing those files stops the device.
- **Cause.** The command compared only the spec's revision, which a replacement does not change.
- **Fix.** If the store answers, the command also compares the generation of the selected node, or of all nodes without an approved board, and names `replace`.
- **Wrong guess.** That a slot's generation is that of its certificate. A reinstatement or a probation raises only the first, so the check refused a valid directory,
  as a second tester (a model) found. It now uses `certificate_generation` (`test_enroll_accepts_the_certificate_of_a_reinstated_device`).
- **Cost.** One more call. A coordinator of 0.5.0 lacks that member, so nothing is compared.
- **Test.** `test_enroll_in_a_backup_writes_no_revoked_generation` in `tests/boards/test_manual_hosts.py`.
