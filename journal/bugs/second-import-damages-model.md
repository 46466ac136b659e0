# Two imports into one directory destroyed its model

- **Found by.** An independent tester of the text path (a model).
- **How it showed.** A second import was started and interrupted while the first one wrote. Both failed, and `model.bin` was
  damaged.
- **Cause.** Both opened `model.bin.partial` and truncated it, and the first one renamed the result over the model.
  `calibration.partial` and `model generate` shared names in the same way.
- **Fix.** An import or a generation locks the output directory before its first write, and a second one fails at once.
- **Rejected or wrong.** Unique temporary names would leave gigabytes behind after each interrupted import.
- **Cost.** None.
- **Test.** `tests/model_import/test_concurrent_writers.py`.
