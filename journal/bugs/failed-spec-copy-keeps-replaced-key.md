# A coordinator whose card was full during a key change kept the replaced key in its copy

- **Found by.** An independent tester of the store (a model).
- **How it showed.** From a reading of the code: the copy was written once for each revision, and the coordinator used the old one after its next start without
  the store.
- **Cause.** A failed write was only logged.
- **Fix.** It is repeated every 5 s.
- **Cost.** None.
- **Test.** `test_copy_of_the_spec_is_saved_once_the_disk_allows_it` in `tests/boards/test_administrator_key.py`.
