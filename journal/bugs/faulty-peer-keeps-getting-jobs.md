# A peer whose answers failed their audits kept getting jobs

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** One coordinator of a peer without users of its own miscomputed. After the first failed audits, each burst of 18 completions still had 3 to 5 wrong answers from it, and both stations reported `ok`.
  Repeated lines of a batch went to it too: 14 of 90 ended as `audit_failed`.
- **Cause.** A verdict whose suspect was a peer had no consequence, and a peer audits only its own users' answers.
- **Fix.** The audit ledger puts a peer in quarantine if it computed the first wrong token of an answer. It then gets no job, its next token returns each job that it has, and health reports `peer_quarantined`. `codedlm board release --peer` ends that.
  In the tester's script, only the burst before the first audit now has wrong answers.
- **Cost.** One faulty coordinator costs the home station the whole peer until the operator acts, also during its own outage. A coordinator of 0.5.0 ignores the quarantine, and drops it if it writes the ledger, as the audit guide says.
- **Answers of several stations.** The first fix blamed only a peer that had computed the whole answer. Each token record now says which peer computed each of its tokens.
  Stations exchange only tokens, and those before the first wrong one are right, so that peer is the sole suspect. Local coordinators that began such an answer no longer get a purge or separated caches.
  Each record describes only its own tokens: with ranges for the whole answer, the tokens that a coordinator of 0.5.0 appends would count as those of the last peer. Its records keep the first rule.
  This costs one peer name for each range in a token record, and nothing in an answer without a peer. Blaming all of the answer's stations would have put healthy peers in quarantine.
- **By design.** Each home station finds the fault by itself, and the peer is not told.
- **Not chosen.** Deriving the quarantine from the retained failed requests. It needs no release, but the wrong answers would return whenever those requests expire.
- **Test.** `test_faulty_peer_gets_no_jobs_until_its_release`, `AuditorTest.PeerStaysInQuarantineUntilItsReleaseAndEarlierAnswersDoNotRenewIt` and `FleetGeneratorTest.PeerInQuarantineSuppliesNoFurtherTokenAndGetsNoJob`.
  For several stations: `AuditorTest.WrongAnswerOfTwoPeersBlamesThePeerOfTheWrongToken`, the two tests after it, and `StoreSchemaTest.TokenRecordOfAnEarlierVersionNamesNoPeerForItsTokens`.
