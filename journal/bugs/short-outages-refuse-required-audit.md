# Separate short outages added up to the refusal of a required audit

- **Found by.** An independent tester of recent fixes (a model), on a real station. It was a regression of [the fix for hidden outages](withheld-tokens-hide-outage.md), 73a98f84, and was never released.
- **How it showed.** A request with a prompt of 6,000 tokens waited for its required audit. Three device outages of 4 s, one every 15 s, refused it at a timeout of 30 s, while another user got 23 audited answers.
  At the default timeout it took 11 outages.
- **Cause.** The withheld time ran during each pause and for 10 s after it, and only a released token of the same request reset it. Outages therefore added up, however far apart they were.
- **Fix.** The time also returns to zero when the request has enough stable auditors, and when one of its auditors advances any required audit.
  The first rule covers a long audit on an otherwise idle station. The second covers outages less than 10 s apart, between which other audits finish.
- **Cost.** If outages are over 10 s apart, or other audits advance between them, this clock no longer refuses a request whose own replay they keep discarding. Its stalled time applies as it did before 73a98f84.
  Each tick chooses the auditors of a withheld request up to twice more. Rounds, heartbeats and stored data are unchanged.
- **Open.** A later tester (a model) showed that cost: a long request had neither a token nor a refusal after 133 s, at a timeout of 30 s. `KnownIssueAuditThatOutagesKeepDiscardingHasNoOutcome` shows it.
- **Measured.** The tester's script now completes the request after three outages. 100 further event orders of each of the earlier bug's three seeds pass, with the same checker.
- **Tests.** `WithheldAnswerTest.OutagesDoNotAddUpAcrossPeriodsWithStableAuditors` and `OutagesDoNotAddUpWhileOtherAuditsAdvance` both fail without the fix. `SimulatorTest.WithheldTokensDoNotHideAnOutage` is unchanged.
