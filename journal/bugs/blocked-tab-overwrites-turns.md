# A blocked window deleted the turns that another had saved

- **Found by.** An independent tester of the documents (a model), at 0813c3b3.
- **How it showed.** One window showed a dialog during an answer. After the dialog, it wrote its old copy over two later turns. It could also restore a deleted chat.
- **Cause.** Chromium updates a process's view of `localStorage` only between tasks, so the check before the write saw an old value.
- **Fix.** Every tab gets the storage events in order, with their values. If the stored copy is behind a reported or a loaded one, the tab writes that one again, and it removes its own write of a chat that was deleted. A correction no longer counts as a new action of the user.
- **Rejected.** Web Locks need HTTPS, and do not refresh that view. Moving the chats to IndexedDB would give transactions, but needs a migration, and tabs of 0.5.0 would go on writing the old items.
- **Cost.** None known.
- **Test.** `test_blocked_tab_overwrites_no_later_turn` and `test_blocked_tab_restores_no_deleted_chat`.
