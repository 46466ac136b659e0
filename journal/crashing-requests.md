# Requests that crash their owners

## Problem

A grammar within the limits exhausted its owner's memory. The request moved on and crashed the next coordinator, and each
restarted coordinator took its requests up again at once. In the request log's test, such a request crashed a single
coordinator 114 times in four minutes. Masks are bounded now, but the next such defect should cost one request only.

## Options

| Option | Decision |
|---|---|
| Count the moves away from dead owners | Not enough. An owner that restarts before the next commit is never seen dead, and a single coordinator never is. An assignment now names the owner's process |
| Tell crashes from kills by the exit status or the boot id | No. The kernel ends a process without memory by SIGKILL, and a watchdog reboots the board |
| Forget the crashes at each new token | No. A request that crashes its owner every few tokens would never be isolated |
| Isolate after two crashes | No. Isolation is serial, and an ordinary double fault would delay several answers by 10 s each |
| **Use the other coordinators as a control group** | Chosen. If they crash too, the request is not the cause |
| Apply that rule before isolation too | Only after a new token. Three such requests crash all owners at once, which looks like a power cut |

## False refusals

A request that random kills happen to follow looks guilty. `OwnerCrashTest.RandomKillsRefuseNoRequest` keeps nine endless
answers on three coordinators, and kills a random one every 4 s, 50 times. It was repeated with 200 different seeds:

| Refusal after | Runs with a refusal, of 200 |
|---|---|
| Three crashes in isolation | 72 |
| Three without a new token, or six with one | 3 |

The estimate for the first rule was 0.14% for each kill, and too low: several requests are suspects at once, and one that waits
for its isolation keeps its count. The second rule was chosen. It costs nothing for a request that always crashes at the
same token. Kills never add up if a request gets a token and runs for 10 s between them.

Clearing the whole count at any other coordinator's crash later let one bad board hide a fatal request. The count is now
[kept for each coordinator](bugs/fatal-request-never-refused.md).

## Two assigners

Simulator seed 6751900627 at commit e98bc93 refused a request although no coordinator had crashed. After a connection reset, one assigner
took a coordinator for lost while another still heard it. They moved the request back and forth, and counted nine crashes in 47 ms.
Ignoring a loss that the assigner had seen before the assignment was rejected: a restarted assigner does not know when that was made.
Counting each process only once was rejected too, because a request that freezes its owners would never be refused. The record now names
the processes that it has counted, and counts one again only after the request has been assigned to it for half a silence timeout.
