# `resume` was silent about a coordinator that stayed drained

- **Found by.** An independent tester of the store (a model).
- **How it showed.** A drained coordinator's link was down during the command, which printed nothing. The drain went on.
- **Cause.** The command skipped coordinators that did not answer, and ignored each reply.
- **Fix.** It names every coordinator whose drain it could not end. It still exits with 0, because a coordinator that is switched off has no drain.
- **Cost.** None.
- **Test.** `test_resume_names_a_coordinator_that_does_not_answer` in `tests/maintenance/test_upgrade_order.py`.
