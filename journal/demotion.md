# Demoting a sick coordinator

## The problem

In 0f04fac a killed coordinator cost about 2 s, but a sick one cost far more. Each cause had its own timer, or none: a stall detector for a lack of CPU time,
1.5 s for a silent majority, 2.5 s plus 1 s for a lost store, and 10 s more before a stale replica closed its streams. A slow port had no rule at all.
The balancer only weighted it, one answer at a time, and only from pass times that had settled.

The figures are from 14 boards as network namespaces on four cores of a busy x86-64 machine, with `small`, links of 100 Mbit/s and 25 streams. Those links are as
busy as gigabit links with `13b`. The usual token gap is 0.6 to 1.5 s. Each fault lasted 18 s for 0f04fac and 25 s now, and ran once.

| Fault | Largest token gap in 0f04fac, s | With demotion, s |
|---|---|---|
| The leader is dead | 3.4 | 3.5 |
| 20% loss at a follower; at the leader | 8.1; 8.8 | 3.3; 2.8 |
| A port at a tenth of its speed, of a follower; of the leader | 10.1; 12.3 | 2.4; 2.7 |
| The link between the leader and a follower is cut | 12.9 | 3.3 |
| The etcd of a follower is paused; of the leader | 13.1; 12.6 | 4.3; 7.3, whose cause is [below](#what-failed) |
| A link is down for 2 s in 5; for 0.6 s in 1.2 | 3.1; 3.3 | 3.5; 3.8 |

## Options

| Question | Option | Result |
|---|---|---|
| What is progress? | Tokens per second | Rejected without a trial. A pass takes 6 s on a port at a tenth of its speed, so the first late token is too late. Long prompts look the same |
| | Rounds per second | Rejected without a trial. A prompt has few large rounds, and a peer with four lanes runs four times as many |
| | Round latency and time per byte together, the replica's delay, and the loop's running time | Chosen. No workload raises both round costs |
| Who decides? | The assigner | Rejected. The assigner can be the sick one, and a replica that has lost the store must close its streams without it |
| | Each coordinator for itself | Chosen. It reports the result as an impairment, which an assigner of 0.4.0 respects too |
| Which streams close? | All, for every cause | Rejected. A stream of a coordinator without answers needs only its replica, and a client that cannot resume would lose it to any false demotion |
| | All, if the replica lags | Chosen, and later [also while the control loop is starved](#closing-the-streams-for-recurring-stalls) |
| When? | After 1 s of lag | Rejected. An SD card stalls for 1.6 s, several times a minute |
| | After 1.7 s | Chosen. The first read after the fault can start 0.5 s late |

## What failed

- **A common slowdown demoted one coordinator.** When all rounds become 50 times slower, a sliding window's cost jumps fourfold in the tick in which the last fast
  rounds leave it, and the peer's heartbeat is one tick older. A peer now also reports its cost over half the window, which jumps first.
- **A lossy leader got the healthy followers demoted.** With 20% loss its leadership transfer failed, and was repeated only after 5 s. Meanwhile each follower in turn lagged
  behind the others, the sick leader was reinstated as the last one, and it even got the leadership back: 24% of the throughput, and a gap of 16.4 s. A replica's lag now starts
  no hold time while the leader is suspect, and a leader whose transfer fails suspends its etcd member. Four further runs had gaps of 2.8 to 3.5 s. The two changes were not measured apart.
- **A process that runs for 60 ms each second was never demoted.** Its tick ran before it had read its peers' heartbeats, so it had nobody to compare with. It now applies the rule again 10 ms after waking.
- **An owner without the store outran its standby.** It computes about four tokens before it is demoted. When these crossed a block boundary, the standby had replaced the open block in which the
  committed tokens ended, and recomputed 63 positions: a gap of 7.3 s. An owner now sends no new open block while its commits are delayed.
- **A moved answer gave a prompt slice to its demoted owner,** whose offer was not yet withdrawn, and waited 1 s for it. One simulator seed in 400 had a gap of 3.7 s. The owner now drops a demoted helper at once.
- **A hold time that doubles from 3 s** tried a throttled coordinator 8 times in 4 minutes, once the balancer's own backoff no longer applied to a demotion. It triples.
- **A coordinator stayed dead after a benchmark of the slow port.** That was the load tool, which changed a token bucket in place to a burst smaller than a queued packet could be.
- **A coordinator that received nothing was still asked for slices and prefixes,** because its own messages arrived. A moved answer waited 1 s for its slice, and each new prompt 2 s for its lookup.
  A peer now counts as responsive only if its load report shows that it hears this coordinator too.
- **A port that delays frames by 0.6 s got an answer back** after the hold time, and that answer waited up to 3.7 s: two round trips passed before its first round opened. Pings show such a delay while
  the coordinator is idle, so they now prevent its reinstatement. They do not start a demotion, because a prompt's shares can delay them on a healthy link.
- **A lost commit let an owner outrun its standby.** Its reads had recovered while the commit waited for its timeout of 2 s. The balancer then moved an answer, which recomputed 49 positions: a gap of 3.6 s. A commit in flight now counts as a delay too.
- **A slow port had no reference** while the peers were idle, or had only answers beside its prompt. Delayed pings now decide those cases. I expected that to remove [a rare long gap](#the-13b-model) too, but it did not.
- **A coordinator that ended an outage of the store demoted the survivor,** whose next read was up to 0.5 s away. A peer is now no reference for the replica's lag during its first 0.7 s.

## The cost

A replica that reloads through several disk stalls is now demoted, and closes streams that it kept before. `FinishesEveryAnswerUnderDiskStallsAndCompactions` showed that, and its clients now resume.
A round that stalls for over a second by chance also demotes its owner for 3 s. The answers of that owner were waiting anyway.

## Sick against dead

Three alternating runs of each version on the same four cores, before the fix for the standby's open block. The fault hits the leader at 60% of the tokens. Every answer equalled the reference.

```sh
scripts/benchmark --model small --preset small --tokens 40 --prompt-scale 0.01 --sharing none --measures slow-port \
  --variant "--boards 14 --link-mbit-per-s 100 --switch-cores 0 --coordinator-option thread_count=1 --device-option thread_count=1"
```

| Measure | Added to the gap in 0f04fac, s | Now, s | p99 completion in 0f04fac, s | Now, s |
|---|---|---|---|---|
| `leader-loss` | 1.42, 1.42, 1.31 | 1.66, 1.73, 1.69 | 19.8, 19.9, 16.9 | 19.3, 20.7, 18.9 |
| `slow-port` | 9.63, 10.07, 10.64 | 1.49, 0.95, 1.64 | 67.6, 62.7, 63.2 | 19.7, 20.1, 19.9 |
| `paused-store` | 12.20, 12.49, 12.09 | 2.87, 2.69, 2.64 | 23.2, 23.7, 21.2 | 21.1, 23.3, 19.8 |

A slow port now costs what a kill does. A paused etcd still costs 1 to 2.6 s more at p99, which is about the tolerance for a disk stall. A kill added 0.3 s more than in 0f04fac in all three runs; the builds
differ in much else, and the cause was not examined. Neither `13b` nor long prompts were measured. A reinstated coordinator that has only a prompt has no peer to compare with while the others only decode,
which may be why one first token on a slow port took 8.6 s.

Two later sequences, on five cores at a load average of up to 200, passed all 25 faults and did not reproduce those gaps. The largest was 4.4 s at 5a9ac3b9, and 4.0 s at 54d93926.
The first of them showed that [overdue audits slow the answers](bugs/overdue-audits-slow-answers.md). Without faults, one burst of 25 prompts on `13b` and one on four of its layers demoted nobody, with 14 boards on five cores and uncapped links.

## The 13B model

Each figure is one run on an otherwise idle 32-core AMD EPYC virtual machine, with two liars, and the two columns are different hosts. The second also ran four stations of `tiny` on its other cores.
The answers of the first column equalled the reference; those of the others were not compared. The prompts have 15% of the main job's length, so a takeover fetches less than at peak.

```sh
scripts/benchmark --model /tmp/13b --seed 7301 --stalls per-second --tokens 56 --prompt-scale 0.15 \
  --variant "--link-mbit-per-s 1000 --switch-cores 0" --measures leader-loss
```

| Added to the gap; p99 completion time, s | 13993944 | 8bf5a2f8 | 0f04fac, beside 8bf5a2f8 |
|---|---|---|---|
| `leader-loss` | 1.15; 59.5 | 1.11; 53.0 | 1.40; 62.6 |
| `paused-store` | 3.19; 62.2 | 2.24; 57.2 | |
| `one-way-link` | | 2.41; 54.7 | |
| `slow-port` | 2.24; 64.8 | | |
| `slow-leader` | **3.80**; 59.4 | **4.77**; 55.7 | 1.89; 59.8 |

- **A paused etcd** was demoted 2.2 s after the fault, because the first unanswered read started 0.5 s late. A replica now reads every 150 ms while requests are active. That and the next change were not measured apart.
- **A leader that runs for 6% of the time misses the limit of 3 s, and is worse than in 0f04fac.** About a third of the answers wait, probably those that it streams. Its heartbeats ceased for over a second in both runs.
  I guessed that its engine starved its control loop until the move, and made a demoted owner stop its answer passes. **That gained nothing here:** in the second run its answers moved after
  a second of silence, but it demoted itself only 4 s later. What takes its CPU time meanwhile is not known; the polling engine, the self-check and etcd share its core.
- **In five of six runs a sick leader cost more at p99 than a killed one,** by 1.7 to 5.3 s. A kill closes its connections at once, whereas a lag must first exceed its tolerance.

On `tiny`, with 25 streams and links of 100 Mbit/s, 8bf5a2f8 had gaps of at most 3.8 s under 25 kinds of loss, cut links, slow ports and paused members. Three further runs of a leader's port at a tenth
of its rate had gaps of 1.7, **7.7 and 23.1 s**. The cause was [found later](bugs/move-precedes-standby-state.md). In the one logged case, of 8.6 s, a single answer had just returned to the reinstated coordinator, which then neither computed a token nor was demoted.
Of 3,000 simulator seeds from 5,001,000,000, one has a gap of 3.7 s, of which 1.7 s follow the move from an owner whose store member is paused. That is a [known issue](bugs/fast-answer-outruns-standby.md).

## An independent test

An independent tester (a model) ran each fault once on a throttled `tiny`, beside other load. All tokens were right.

| Fault | Largest token gap |
|---|---|
| None | 0.6 s |
| A follower's etcd flaps | 2.5 s |
| 20% loss on both followers | 4.2 s |
| One follower's etcd is paused, and the other has 20% loss | 12.7 s. Elections repeat, and the healthy leader was demoted too. No fix was tried |
| The leader has version 0.4.0, and its etcd is paused | 12.7 s |

After a loss of the quorum, one coordinator stayed demoted for over 80 s, probably by the tripled hold time. False demotions under long prompts were not measured.

## A coordinator with 6% of its CPU time

It added 4 to 5 s to a token gap, against 1.9 s in 0f04fac. There were two causes. Streams had come to depend on the processor, because their text waits for the self-check, but a starved control loop left them open.
And the engine took most of each time slice, so the control loop reached its verdict late.

These are the added seconds in three runs of `slow-leader`, on an otherwise idle Zen 3 with a 12-layer `13b`, 15% of the prompts and 80 tokens. The tokens were not compared with the reference.

| Change | Added to the largest gap |
|---|---|
| None | 6.8, 5.3, 5.4 |
| **The engine runs at nice 10** | 8.3, 2.6, 2.5 |
| A starved loop closes the streams | 3.2, 2.6, 2.5 |
| Both | 1.0, 1.3, 1.6 |

The priority is lowered only if the engine has a thread for every core. Otherwise the other threads have a free core, and on a shared machine the engine would lose its time to other programs.

Closing the streams is in ab10283e, and was removed again. A coordinator that wakes from a pause also has a low running fraction, so it broke streams that had survived the pause, and the requests
of connected clients were cancelled. `RequestLogTest.StreamSurvivesAPauseOfItsOwnReplica` and three other fault tests failed.

### Closing the streams for recurring stalls

Temporary logging showed where a starved coordinator's time goes. A code check took 5 to 7 ms of CPU time and 0.1 to 0.3 s, and the checks ran without a pause, because the pause counts from a check's start.
The control loop got a turn only every 0.1 to 0.6 s, and the replica's delay wandered between 0 and 2 s. So the gate explains only about half a second. By its code, the API's scheduler adds more: it writes one stream
per turn of the loop, and then pauses for as long as that took, a stall included. No single stage can be repaired, so the clients must leave.

| Option | Result |
|---|---|
| Count the gate's wait as a delay of the replica | Rejected without a trial. It misses the scheduler, and the tolerance of 1.7 s plus a gated close is near the limit |
| Close after a number of stalls | Rejected without a trial. A process that wakes from one pause has several short stalls while it catches up |
| **Close while the stalls other than the longest exceed 0.5 s, and every ready peer runs 75% of the time** | Chosen. One pause of any length counts as 0 |
| Keep the streams closed for the hold time | Rejected. An idle process measures its starvation too, and on a busy host the hold time grows to 5 minutes |

These are three alternating runs on four cores of an x86-64 machine with a load average near 100. Each coordinator had one core, and five devices shared the fourth. The tokens were not compared with the reference.

```sh
scripts/benchmark --model small --preset small --tokens 50 --prompt-scale 0.01 --sharing none --no-faults --measures slow-leader \
  --variant "--devices 5 -k 2 -f 1 --pin-cores 0,1,2,3,3,3,3,3"
```

| Streams | Added to the largest gap, s | p99 completion, s |
|---|---|---|
| Stay open | 2.54, 4.03, 4.47 | 17.5, 18.9, 16.0 |
| Close | 0.80, 1.60, 1.40 | 16.5, 15.8, 18.3 |

`StarvationDemotionTest` covers periods of 0.1 to 1 s, for one coordinator and for all three.

As a test of false verdicts, six cluster tests at a time ran on four cores, six times the density of CI, while the machine's load average reached 250. Of 33 stations, 14 had a demotion for a lagging loop, and 3 closed streams for recurring stalls.
Those three ran tests of node faults, which can leave a single ready peer to compare with. A lagging replica closed streams in 6, and that failed the one test of 80 that failed.

## Two sequences of 25 faults

Each sequence ran the link and store faults for 25 s each, with 14 boards, `small`, links of 100 Mbit/s and 25 streams. The station had four cores of a machine with a load average of 100 to 200, and builds shared them.
A fault passes if it keeps half of the throughput and no token gap exceeds 5 s. All 105,253 tokens equalled the reference. The slow ports had gaps of 2.5 to 3.0 s.

| Code | Passed | Miss | What the logs show |
|---|---|---|---|
| 6511efa3 with the change of d8ba1aa5 | 24 | 20% loss at the leader: 49% of the throughput | [A long hold time](bugs/hold-time-leaves-one-owner.md) left one owner |
| 6df61465 | 22 | 20% loss at the leader: a gap of 16.8 s | The leader delayed a healthy follower's replica, which was demoted for 0.4 s. That moved the answers of both to the third coordinator, some of them [past their standbys](bugs/move-past-standby-recomputes.md). Recomputation probably caused the gaps |
| | | A link is down for 0.6 s in 1.2: a gap of 9.8 s | When one of its connections timed out, the flapping coordinator planned to move a healthy owner's answers, and its demotion ended 0.5 s later. Four answers stalled 3 s after that. The cause is open |
| | | The leader's etcd is paused: a gap of 5.8 s | The demotion came within 2 s, but four answers waited for 3 s more. The cause is open |

The last two [recurred, and have expected failures](bugs/long-gaps-on-overloaded-host.md). None of the misses was repeated on idle cores. A fix to try for the second: a lag behind a suspect leader already starts no hold time, and it should move no answers either.
