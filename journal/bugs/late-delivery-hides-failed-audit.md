# Closing a keep-alive connection marked a failed audit as read

- **Found by.** An independent tester of clients' histories (a model).
- **How it showed.** A request had `audit: failed` and `is_unread: false`, although its client had received only the wrong answer.
- **Cause.** A delivery is confirmed up to an hour after its response, and deleted the mark that the failure had set meanwhile.
- **Fix.** A response that showed no failure never marks a failed request as read. The transaction is conditional on the audit's revision.
- **Cost.** None.
- **Test.** `AuditorTest.LateReceiptOfAWrongAnswerLeavesItsFailureUnread`.
