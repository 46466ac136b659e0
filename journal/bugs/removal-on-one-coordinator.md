# A confirmed removal from the library was undone by the loss of one coordinator

- **Found by.** An independent tester of the documents (a model), at 0813c3b3.
- **How it showed.** The coordinator that had received the revision was killed right after `library remove`. The other two went on serving the removed dose.
- **Cause.** A command confirmed a station after one coordinator, and a coordinator served its copy without having heard any other.
- **Fix.** A command needs a majority of the voters, and a coordinator serves only once it knows the revisions of a majority.
- **Cost.** A station of which one coordinator is reachable now counts as pending. In an upgrade of a station without a library, the first upgraded coordinator answers searches with 503 until a second is upgraded.
- **Test.** `test_confirmed_change_needs_a_majority_and_leaves_the_stores_reserve`, and `LibraryReplicaTest.CoordinatorThatMissedARevisionNeverServesItsOwn`.
