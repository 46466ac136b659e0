# A rolling change of `data_directory` did not wait for the library

- **Found by.** An independent tester of the store (a model), from a reading of the code. The loss itself was not reproduced.
- **How it would show.** Each coordinator restarts on an empty directory. If the last one restarts before another has fetched a large library, the station has none, and answers without its documents.
- **Cause.** A drained coordinator waited until its models had another copy, but not its library.
- **Fix.** It also waits until another coordinator reports its revision of the library.
- **Cost.** If no other coordinator can store the library, a rolling update is rolled back at its timeout.
- **Test.** `LibraryReplicaTest.CopyIsTheOnlyOneUntilAnotherCoordinatorHasFetchedIt` covers the condition, but no test moves a library on boards.
