# A full browser storage blocked the sign-in, and a reload discarded unsaved turns

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** After a sign-in with a longer key, the page stayed blank. Turns that did not fit vanished at a reload without
  a question.
- **Cause.** Storing the key threw an exception. The page started a turn whether or not it could save it, so the turn existed only
  in the tab's memory.
- **Fix.** The sign-in no longer needs to store the key. A turn starts only if the storage has space for its question and a whole
  answer; otherwise the question stays in its field. If other tabs use that space meanwhile, the saved turn still names its
  request, so a reload reads the answer from the station again, and the page asks before it is left.
- **Rejected or wrong.** The first fix only asked before the page was left, and still lost the turns of a user who agreed, or
  whose phone closed the tab. `sessionStorage` has a quota of its own, but another tab's sign-out cannot erase it, so the next
  user could read those turns. IndexedDB was not built: it is a new format, and its larger quota would need the same rule.
- **Cost.** With a full storage, a user must delete a chat before asking. The last 65,536 characters of the storage stay free.
  `test_full_storage_is_reported_until_a_write_succeeds` required an unsaved turn to be sent, and now requires it to wait.
- **Test.** `tests/pages/test_full_storage.py`.
