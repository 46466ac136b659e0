# A coordinator with a conflicting library revision served a document whose removal was confirmed

- **Found by.** A reader of the manual (a model) suspected it, and a unit test with three replicas showed it.
- **How it showed.** Two voters confirmed a replacement. A change from a backup of the directory then reached only the third. With all three up, the third served the former document with status 200, without a time limit.
- **Cause.** A coordinator served its index once it had heard any revisions of a majority. It ignored a later one that conflicted, and never examined an earlier one.
- **Fix.** Only voters whose revision is its own or an ancestor count towards that majority. Otherwise it answers 503 and names `library sync`, and clients use another coordinator.
- **Wrong guess.** That the majority may go on serving. An independent tester of the core (a model) erased the disk of one of the two voters. It copied the unconfirmed revision, which then had the majority and was served.
  A voter without a disk cannot know which revision was confirmed, so no coordinator now searches while it hears of a conflict.
- **Cost.** A station with both revisions has no library until `library sync --keep`. Stations that each have one of two conflicting revisions still serve their own, because each has confirmed only that one.
- **Test.** `LibraryReplicaTest.NoRevisionIsServedBesideAConflictEvenAfterADiskIsErased`.
