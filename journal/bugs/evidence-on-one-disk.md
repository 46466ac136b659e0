# An exclusion outlived its only evidence file

- **Found by.** Suspected from reading, and reproduced by an independent tester of the store (a model).
- **How it showed.** With the control connections down, a coordinator excluded a liar and then lost its disk. Every coordinator
  answered 503 for the file.
- **Cause.** The exclusion was committed after 2 s even without a second copy.
- **Fix.** It waits for the copy, which is sent again at each new connection and every 30 s. The accuser stops using the device at
  once, as before. Stations of fewer than three coordinators do not wait, because they keep one copy of everything.
- **Cost.** While no other coordinator can store the file, the exclusion is not listed, and each other coordinator corrects the
  liar's shares until it catches the liar itself.
- **Test.** `EvidenceReplicatorTest.ExclusionWaitsUntilAPeerIsReachableAndHasTheFile`, which replaces a test that required the
  former behavior.
