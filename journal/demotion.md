# Demoting a sick coordinator

## The problem

In 0f04fac a killed coordinator cost about 2 s, but a sick one cost far more. Each cause had its own timer, or none: a stall detector for a lack of CPU time,
1.5 s for a silent majority, 2.5 s plus 1 s for a lost store, and 10 s more before a stale replica closed its streams. A slow port had no rule at all.
The balancer only weighted it, one answer at a time, and only from pass times that had settled.

The figures are from 14 boards as network namespaces on four cores of a busy x86-64 machine, with `small`, links of 100 Mbit/s and 25 streams. Those links are as
busy as gigabit links with `13b`. The usual token gap is 0.6 to 1.5 s. Each fault lasted 18 s for 0f04fac and 25 s now, and ran once.

GRAY_TABLE

## Options

| Question | Option | Result |
|---|---|---|
| What is progress? | Tokens per second | Rejected without a trial. A pass takes 6 s on a port at a tenth of its speed, so the first late token is too late. Long prompts look the same |
| | Rounds per second | Rejected without a trial. A prompt has few large rounds, and a peer with four lanes runs four times as many |
| | Round latency and time per byte together, the replica's delay, and the loop's running time | Chosen. No workload raises both round costs |
| Who decides? | The assigner | Rejected. The assigner can be the sick one, and a replica that has lost the store must close its streams without it |
| | Each coordinator for itself | Chosen. It reports the result as an impairment, which an assigner of 0.4.0 respects too |
| Which streams close? | All, for every cause | Rejected. A stream of a coordinator without answers needs only its replica, and a client that cannot resume would lose it to any false demotion |
| | All, if the replica lags | Chosen |
| When? | After 1 s of lag | Rejected. An SD card stalls for 1.6 s, several times a minute |
| | After 1.7 s | Chosen. The first read after the fault can start 0.5 s late |

## What failed

- **A common slowdown demoted one coordinator.** When all rounds become 50 times slower, a sliding window's cost jumps fourfold in the tick in which the last fast
  rounds leave it, and the peer's heartbeat is one tick older. A peer now also reports its cost over half the window, which jumps first.
- **A lossy leader got the healthy followers demoted.** With 20% loss its leadership transfer failed, and was repeated only after 5 s. Meanwhile each follower in turn lagged
  behind the others, the sick leader was reinstated as the last one, and it even got the leadership back: 24% of the throughput, and a gap of 16.4 s. A replica's lag now starts
  no hold time while the leader is suspect, and a leader whose transfer fails suspends its etcd member. Four further runs had gaps of 2.8 to 3.5 s. The two changes were not measured apart.
- **A process that runs for 60 ms each second was never demoted.** Its tick ran before it had read its peers' heartbeats, so it had nobody to compare with. It now applies the rule again 10 ms after waking.
- **A hold time that doubles from 3 s** tried a throttled coordinator 8 times in 4 minutes, once the balancer's own backoff no longer applied to a demotion. It triples.
- **A coordinator stayed dead after a benchmark of the slow port.** That was the load tool, which changed a token bucket in place to a burst smaller than a queued packet could be.

## The cost

A replica that reloads through several disk stalls is now demoted, and closes streams that it kept before. `FinishesEveryAnswerUnderDiskStallsAndCompactions` showed that, and its clients now resume.
A round that stalls for over a second by chance also demotes its owner for 3 s. The answers of that owner were waiting anyway.

## Sick against dead

BENCH_TABLE
