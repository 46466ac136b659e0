# A request that crashed its owners was never refused if each crash stopped the store

**Found by** a developer (a model), in virtual time, while measuring [an earlier fix](power-cuts-with-dead-board-isolate.md).

**How it showed.** With one coordinator dead, a crash after 4 s of tokens and restarts of 6 s, a request crashed its owners 69 times in 12 minutes.

**Cause.** A token clears the crash count once the owner has lasted 10 s. The assigner measured that time up to the moment at which it recorded the crash,
which it can do only when the store has a quorum again. The outage therefore counted as the owner's lifetime.

**Fix.** The 10 s clear the count only while the owner has not crashed. The assigner stores that change as soon as it is due, so a later crash does not undo it.
The rule for power cuts is unchanged.

**Check for wrong refusals.** `RandomKillsRefuseNoRequest` refused nothing with 200 seeds. A temporary test gave six ordinary requests 30 outages, each after 2 to 9 s of running,
mostly with restarts of 12 s. It refused nothing in seven scenarios with 100 seeds each: two or three live coordinators, of which all, all but one or a random subset
failed, up to 3 s apart.

**Cost.** [Kills that follow one request](coordinator-kills-refuse-request.md) now count with slow restarts as they did with fast ones.

**Test.** `OwnerCrashTest.FatalRequestThatGetsTokensIsRefusedAcrossStoreOutages`, formerly an expected failure. The request is refused after 9 crashes, and without the fix still runs after 21.
