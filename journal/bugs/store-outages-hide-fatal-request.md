# A request that crashes its owners is not refused if each crash stops the store

**Found by** a developer (a model), in virtual time, while measuring [an earlier fix](power-cuts-with-dead-board-isolate.md). The bug is open.

**How it showed.** With one coordinator dead, a crash after 4 s of tokens and restarts of 6 s, a request crashed its owners 69 times in 12 minutes.

**Cause.** A token clears the crash count once the owner has lasted 10 s. The assigner measured that time up to the moment at which it recorded the crash,
which it can do only when the store has a quorum again. The outage therefore counted as the owner's lifetime.

**A fix that was undone.** In 3f88198, the 10 s cleared the count only while the owner had not crashed. The request was then refused after 9 crashes.

**Check for wrong refusals.** `RandomKillsRefuseNoRequest` refused nothing with 200 seeds. A temporary test gave six ordinary requests 30 outages, each after 2 to 9 s of running,
mostly with restarts of 12 s. It refused nothing in seven scenarios with 100 seeds each: two or three live coordinators, of which all, all but one or a random subset
failed, up to 3 s apart.

An independent tester of that change (a model) then showed its cost on a real station. With one coordinator dead, nine slow restarts of the other two refused
a lone ordinary request in 2 of 2 runs. A restart loop isolated 6 requests instead of none, and random kills of two coordinators 14 instead of 2 (one run each).
Beside a dead coordinator, a slow restart looks the same whatever caused it. Those faults are ordinary and no fatal request is known, so the change was reverted.

**Test.** `OwnerCrashTest.KnownIssueFatalRequestThatGetsTokensIsNotRefusedAcrossStoreOutages`.

**Closed** by [crash reports](../crash-reports.md).
