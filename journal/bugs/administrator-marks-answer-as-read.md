# The administrator's cancellation marked a user's finished answer as read

- **Found by.** An independent tester who checked a record of requests against the promises (a model), by reading.
- **How it showed.** After the administrator's `DELETE` of an answer that had already completed, the answer was no longer unread, so it could be deleted early.
- **Cause.** The route recorded a delivery for any caller.
- **Fix.** It does so only for the request's user, as the routes that read an answer do.
- **Cost.** The administrator cannot release another user's unread answers before they expire.
- **Test.** `test_abandoned_answer_is_unread_until_its_user_reads_or_deletes_it`.
