# A peer whose answers failed their audits kept getting jobs

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** One coordinator of a peer without users of its own miscomputed. After the first failed audits, each burst of 18 completions still had 3 to 5 wrong answers from it, and both stations reported `ok`.
  Repeated lines of a batch went to it too: 14 of 90 ended as `audit_failed`.
- **Cause.** A verdict whose suspect was a peer had no consequence, and a peer audits only its own users' answers.
- **Fix.** The audit ledger puts a peer in quarantine if it computed the whole of a wrong answer. It then gets no job, its next token returns each job that it has, and health reports `peer_quarantined`. `codedlm board release --peer` ends that.
  In the tester's script, only the burst before the first audit now has wrong answers.
- **Cost.** One faulty coordinator costs the home station the whole peer until the operator acts, also during its own outage. A coordinator of 0.5.0 ignores the quarantine, and drops it if it writes the ledger.
- **Open.** An answer of several stations blames no peer, because token records do not say which station computed which token. `AuditorTest.KnownIssueWrongAnswerOfTwoStationsBlamesNeither` shows it.
  A fix needs each station's token ranges in the stored records. Blaming all of the answer's stations would put healthy peers in quarantine, which only the operator ends.
- **Limit.** Each home station finds the fault by itself, and the peer is not told.
- **Not chosen.** Deriving the quarantine from the retained failed requests. It needs no release, but the wrong answers would return whenever those requests expire.
- **Test.** `test_faulty_peer_gets_no_jobs_until_its_release`, `AuditorTest.PeerStaysInQuarantineUntilItsReleaseAndEarlierAnswersDoNotRenewIt` and `FleetGeneratorTest.PeerInQuarantineSuppliesNoFurtherTokenAndGetsNoJob`.
