# A full browser storage blocked the sign-in, and a reload discarded unsaved turns

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** After a sign-in with a longer key, the page stayed blank. Turns that did not fit vanished at a reload without
  a question.
- **Cause.** Storing the key threw an exception, and unsaved turns exist only in the tab's memory.
- **Fix.** Partial. The sign-in no longer needs to store the key, and the page asks before it is left with unsaved turns. It is
  open that those turns are lost if the user leaves anyway.
- **Rejected or wrong.** `sessionStorage` has a quota of its own, but another tab's sign-out cannot erase it, so the next user
  could read those turns. IndexedDB would be a new storage format, and has not been tried.
- **Cost.** None.
- **Test.** `tests/pages/test_full_storage.py`, where `test_unsaved_turn_survives_a_reload` is expected to fail.
