# Crash reports

## Problem

Version 0.4.0 [inferred](crashing-requests.md) from restarts that a request crashed its owners. From outside, a crash, a kill and a power cut look
alike, so each fix added an inference: suspected and proven counts for each coordinator, subtracted crashes, and station outages. That was 282 lines and five vectors in
each request's record, and three known issues remained. Kills that followed a request refused it. A request that crashed all coordinators was never refused. Neither were
three fatal requests that got tokens, or one whose crashes stopped the store.

## Decision

The dying process knows why it ends, so it records the fact. A signal handler writes the running request ids to a file that is already open. Kills and
power cuts run no handler, and so cannot count. The rules that remain are in `crash_record.h`.

| Question | Options | Decision |
|---|---|---|
| Exhausted memory ends in SIGKILL, which was the reason against exit statuses | `RLIMIT_DATA`; abort above the budget; write the report in advance | In advance, while the resident set exceeds `memory_bytes`. The rlimit counts reserved thread stacks and arenas, and etcd would inherit it. An abort would add a new way to fail |
| A loop that computes without end | Keep counting 1 s without a heartbeat as a crash; abort | Abort after 10 s of CPU time in one task. Before, such a process never restarted. Shorter freezes are left to the progress clock |
| A crash in the API's parser, which a client can repeat on each coordinator | Record every thread; only those that run requests | Only those. Otherwise an innocent request that runs alone would be refused |
| Who ends an isolation | The assigner, by the age of the assignment; the owner | The owner. The assignment's age includes an outage of the store, which was one of the known issues |

## What the tests showed

These are crashes until the refusal of one fatal request beside nine others, in virtual time with restarts of 2 s:

| Version | 1 coordinator | 3 | 4 |
|---|---|---|---|
| 0.4.0 | 6 | 6 | 6 |
| Reports, and a failover as usual | 5 | 7 | 8 |
| **The same, but after two crashes a request waits for its lost owner's report** | 5 | at most 6 | at most 6 |

The wrong guess was that recording would need no waiting. A report arrives only after a restart, and the request has crashed the next owner by then.

With two boards that crashed by themselves every 8 s, innocent requests were isolated, and one waited for over 12 s. Preferring an owner that has not crashed with
the request did not cure that, because the balancer moved requests back. It now makes no move while any request has a crash.

A fatal request that gets tokens between its crashes is refused after 5 crashes, where 0.4.0 took 9. One that crashes all coordinators at once is now refused too; 0.4.0 let it
run to its end through more than nine outages, if it got tokens.

## Limits

A coordinator whose disk is not writable leaves no report. A crash while the mirror loads precedes the commit of any report.
