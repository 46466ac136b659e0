# An upload that took over 5 s never passed the proxy

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** A batch file of 5 MB at 4 Mbit/s was cut after 5 s at each coordinator, and ended with 503.
- **Cause.** The client wrote the whole request in one step with one timeout.
- **Fix.** Each write has its own timeout, and `TCP_NOTSENT_LOWAT` keeps the kernel from hiding a slow link's progress.
- **Cost.** An upload that keeps advancing has no total timeout.
- **Test.** `test_upload_may_take_longer_than_the_timeout_of_one_step`.
