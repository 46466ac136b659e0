# Comparing versions whose rounds differ

Merged lanes change the number of rounds, and the benchmark drew stalls per round. A version with fewer rounds would have had fewer
stalls, which is a change of the workload and no gain. The benchmark also could not say which resource binds, and a run of 25 long sessions
took over half an hour. All figures are from a shared Zen 5 virtual machine.

## Stalls per second

| Option | Outcome |
|---|---|
| A timer in `codedlm-faulty-device` | Not built. Version 0.4.0 would not have it |
| **SIGSTOP and SIGCONT from the benchmark** | Works for any version, from a seed. Unlike the draw per round, it also stops a product that has begun, and the device's pings |

For the default rate, a device logged each stall that it drew under coordinators of 0.4.0. In three runs of 25 answers, the 12 honest devices drew
109, 110 and 105 stalls in 10,300 to 10,900 weight rounds. So a device draws in about 0.9 of the station's rounds. A round had 8.3 rows, and at
47 tokens/s that gives 910 rounds and **0.8 stalls** a second. A device is then stalled for 13% of the time.

## The time in which all answers run

The old figure was all tokens over the whole run, with the start and the last answers' tail. For 24 tokens of 25 answers these are a large part. The rate is now
taken from the latest first token to the earliest last token. A pass delivers many tokens at once, so each answer's count is interpolated at both ends.

## Busy time

A pinned node polls, so its CPU time is 84 to 98% whatever it does. Sampling with `perf` would work for any version, but needs a list of the polling
functions. Each polling loop instead adds up its empty polls, and the node reports its CPU time less that. A poll of over 10 µs is not counted, because its thread was
preempted, and used no CPU time for it.

## Long sessions on few layers

The prompts of 25 sessions took 51 and 55 s on 2 layers, which is 17 to 18 minutes on 40. Two first attempts measured something else:

| Attempt | What happened | Change |
|---|---|---|
| Scale all cache memory by the layers | Version 0.4.0 admitted 24 sessions on 14 boards. Its full model has room for 1,680 blocks and needs 1,674, and a device's share of 2 layers is 1.2% larger than proportional | The device's memory follows the shares in `codedlm plan` |
| Cache the prompts, and time the next answers to them | The assigner does not know where a context is resident. The answers ran on coded attention, with about 600 cache rounds a second, while their new owners fetched the blocks | The first 400 answer tokens are not timed |

With both changes, one run of commit 4756a83e on one layer and 14 boards took 55 s with its token check. It had no cache round while it was timed.

The second is also a finding about the product: a follow-up to a long conversation usually starts on another owner.

## Slow cores for every node

Fourteen boards have 56 cores, and the machine has 32.

| Option | Outcome |
|---|---|
| Three boards take turns on one core | Not built. A preemption takes 30 µs here, so slices would have to be longer than the steps that they should slow down |
| Four threads on one core | Not built. A lone thread would run at full speed, which hides the serial steps that matter |
| **Fewer slow cores for each device** | One fast core and one slow core bracket a board's four slow ones. The manual states both errors |

## The reference

It already batched all answers and shared prefixes. Sorting the prompts keeps a prefix in its cache until its last use, and `--verify` computes an answer in chunks of 128 tokens.
On one core and 4 layers, one answer of 200 tokens then took 1.6 s of CPU time instead of 11.4 s. For 25 answers of 24 tokens it was 3.4 s instead of 3.6 s.

## Other programs on the cores

Runs of both versions alternated between 950 and about 90 tokens/s on one layer, for a minute at a time. The guesses were the disk, the host and TCP. A profile of
a slow run showed reference computations of idle priority on the station's cores. A polling node calls `sched_yield`, which probably gives such a task a whole time slice. That was not confirmed by an experiment.

## The start of a run

With a kept `--directory`, a station of 4 layers was ready after 3 s, and without one after 12 s, of which 8 s were the shards. Nothing was changed.
