# An unread flex request does not yield to a background request that is read

- **Found by.** An independent tester of clients' histories (a model). It came from reading the code.
- **How it showed.** In virtual time, a flex request with an open stream stayed queued until the abandoned ones before it had finished.
- **Cause.** Only a foreground request counted as read, so that none would yield to a background request.
- **Fix.** An unread background request yields to any request that is read.
- **Cost.** Beside a batch of more than an hour, an unread flex request is refused, as it is beside foreground requests.
- **Test.** `BackgroundLimitsTest.UnreadBackgroundRequestYieldsToABackgroundRequestThatIsRead`.
