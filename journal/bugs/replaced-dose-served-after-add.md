# Two coordinators served a replaced dose after `library add` had succeeded

- **Found by.** An independent tester of the documents (a model), at 0813c3b3.
- **How it showed.** For up to 6 s after the command, coordinators 1 and 2 returned the former passage with status 200.
- **Cause.** The command waited for one index, and a coordinator compared its peers' revisions with the one that it had installed, not indexed.
- **Fix.** The command waits until no coordinator serves an earlier revision. Coordinators announce their indexed revisions too, and one that is behind answers 503.
- **Rejected.** A 503 during every update. All three coordinators index at the same time, so a large addition would have stopped searches for minutes.
- **Cost.** The command waits for the indexes, and a coordinator that is behind serves no search.
- **Test.** `test_confirmed_change_needs_a_majority_and_leaves_the_stores_reserve`.
