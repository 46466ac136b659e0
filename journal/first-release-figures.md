# The published figures of version 0.1.0

This was the performance page at commit 3606959. Its links had a 128 KB bucket, its weights 4 bits, and its `baseline` is d5cf510.

All figures are for the `13b` preset on 14 devices and 3 coordinators, unless they say otherwise. Two
devices lie, every device stalls in 1 round of 1,000, and every answer was compared with the
reference. No real board has been measured. [benchmarks.md](../docs/development/benchmarks.md) describes the commands.

| Machine | Description |
|---|---|
| Zen 5 | A 32-core virtual machine (AMD EPYC, AVX-512 VNNI), one core per node. Its other cores were busy, and repeats differ by up to 20% |
| Zen 3 | A quiet 32-core virtual machine with AVX2 only, one core per node. Compute limits it to about 31 tokens/s |
| Separate machines | One AMD EPYC virtual machine per node, capped at 1 Gbit/s, 3 ms apart, without multicast |

## The main job

`peak` in full: 100 requests of 400 tokens, 25 at a time, with one device killed and restarted. One run on Zen 5 with
gigabit links:

| Figure | Value |
|---|---|
| **Completion time, p99** | **428 s** |
| Completion time, p50 | 316 s |
| First token, p50 and p99 | 24 s and 147 s |
| Token gap, p50, p99 and largest | 0.66 s, 1.7 s and 2.8 s |
| Answer tokens per second, prefill included | 29.7 |
| Prompt tokens computed, of those submitted | 18,644 of 112,276 |
| Wrong tokens, false exclusions and refusals | 0 |

```sh
build/bin/codedlm model generate --preset 13b --seed 1 --output /tmp/13b
scripts/benchmark --model /tmp/13b --seed 9104 --tokens 400 --measures peak --variant "--link-mbit-per-s 1000"
```

## Against the peer and the rooflines

Tokens/s in three runs on Zen 5, each with a new seed, and alternating with the peer:

| Measure | codedlm | distributed-llama | Roofline |
|---|---|---|---|
| Decode, 25 requests, loopback | 60.5, 59.4, 57.5 | 3.5, 3.6, 3.5 | 237, 230, 193 (compute) |
| Decode, 25 requests, gigabit | 54.2, 50.5, 50.9 | 3.6, 3.9, 3.6 | 80, 79, 80 (link) |
| Decode, one request, loopback | 8.0, 6.7, 6.8 | 3.5, 3.6, 3.5 | 16, 19, 11 (DRAM) |
| Decode, one request, gigabit | 6.8, 7.3, 5.9 | 3.6, 3.9, 3.6 | 18, 14, 12 (DRAM) |
| Prefill, loopback | 93, 101, 94 | 10.2, 11.8, 10.5 | 237, 230, 193 (compute) |
| Prefill, gigabit | 62, 62, 61 | 10.2, 10.8, 9.7 | 80, 79, 80 (link) |

```sh
scripts/benchmark --model /tmp/13b --seed 9101 --tokens 48 --measures rooflines decode single prefill \
  --variant "" --variant "--link-mbit-per-s 1000"
```

The answers have 48 tokens after one-token prompts, so attention costs almost nothing. The capped links
let 128 KB pass at once after a pause, which favours small rounds.

distributed-llama 0.16.4 ran on 8 of the same cores, its maximum for this shape, built for this CPU, with
random Q4_0 weights and the same link caps. It serves one request at a time and verifies nothing. On another
server it decoded 8.7 tokens/s and prefilled 22, so the ratios depend on the machine. There, llama.cpp RPC on 14
workers reached 2.1 tokens/s for one request and 8.7 for 25; it was not run on this machine.

| Roofline | From, per core with 12 cores busy |
|---|---|
| Compute | The dot-product instruction's 284 to 376 GMAC/s, and 1.59 GMAC per device and token |
| DRAM | 8.8 to 15.5 GB/s, and 0.8 GB of plain shards per pass |
| Link | Three links of 120 MB/s, and 4.5 MB of shares per token |

## Targets

| Measure | Target | Result | Met |
|---|---|---|---|
| Decode, 25 requests, loopback | 8x the peer | 16 to 17x | Yes |
| | 60% of the compute roofline | 26 to 30% | No |
| Decode, 25 requests, gigabit | 5x the peer | 13 to 15x | Yes |
| | 65% of the link roofline | 68%, 64%, 64% | In one run of three |
| Decode, one request, loopback | 2x the peer | 2.3x, 1.85x, 1.95x | In one run of three |
| Prefill, loopback | 4x the peer | 8.6 to 9.1x | Yes |
| p99 completion with faults over without, in a [shortened burst](tail.md) on Zen 3 | 1.15 | 1.19, 1.11, 1.06 | In two runs of three |
| Token gap during a 4,000-token prefill | 2x | One run: p99 1.6x, largest 2.05x; the prompt takes 411 s | At p99 |
| Kernel for 4-bit shards with 12 cores busy, 8 and 25 rows | 80% of the instruction's peak | 50 to 69%; 60 to 103% | No; in half of the runs |
| The same for 8-bit shards | 80% | 22 to 42%; 58 to 80% | No |

Memory bandwidth causes most of the misses: each owner's pass reads every shard for only 8 rows.
[journal/speed.md](speed.md) has the profile, and [Kernels](figures-of-0.5.0.md#kernels) the kernels on one core.

On Zen 3, a board at half speed costs at most 4% of the throughput, and killing the leader during a burst
delays a stream by at most 2.6 s ([journal/tail.md](tail.md)). Without multicast, 25 requests decode 38
tokens/s through relays and 23 by unicast on Zen 5 ([journal/trade-offs.md](trade-offs.md)).

## Against the baseline

A burst of `peak` on Zen 3 over loopback, with prompts of 15% of their length and answers of 48 tokens. The tag
`baseline` and the current version ran alternately, with a new seed per pair.

| Figure | `baseline` | Now |
|---|---|---|
| p99 completion, s | 105, 101, 114 | 78, 83, 92 |
| p99 first token, s | 69, 65, 82 | 52, 60, 70 |
| p99 token gap, s | 4.8, 4.6, 4.9 | 3.4, 3.8, 3.5 |
| One request, tokens/s | 4.1, 4.1, 4.6 | 6.4, 6.1, 5.7 |
| MB per token | 17.5 | 5.9 |

Loopback hides the gain of sending a third of the bytes. [journal/tail.md](tail.md) has the commands, and a
longer burst on a slightly earlier version, which gained 1.6 times.

## On separate machines

17 machines of one core and 4 GiB ran a burst of 25 requests of `peak`, with 400 tokens per answer and one device
killed and restarted. [journal/separate-machines.md](separate-machines.md) lists each machine's load.

| Figure | Value |
|---|---|
| Completion time, p50 and p99 | 1,117 s and 1,156 s |
| Decode with all 25 requests | 11.4 tokens/s |
| p99 token gap | 7.6 s |
| CPU of a coordinator's machine, and of a device's | 57 to 76%, and 37 to 66% |
| CPU of `codedlm` itself | 15 to 33% |
| Peak resident memory | 1.3 GB on a coordinator with its etcd, 1.4 GB on a device |

Their traffic passes through a user-space tunnel on the same core, and 161 round trips alone take
0.5 s per pass. A switch has neither cost.

## Long contexts

25 sessions of 4,000 distinct tokens on `13b`, on the Zen 5 server, over loopback. About two thirds of
each session is resident. The build is older than the lanes and the embeddings' copy, which the memory plan includes.
 The failover comes from a second run, in which it followed the reboot by 16 s.

| Figure | Value |
|---|---|
| Peak resident memory | 3.33 GB on a coordinator, 2.64 GB on a device |
| Decode before and during the rebuild of a rebooted device | 24 and 19 tokens/s |
| p99 token gap before and during it | 1.6 s and 2.1 s |
| Rebuild time at the default repair rate | 269 s |
| Largest token gap at a SIGKILL of the leader | 2.4 s, with no token recomputed |
| Decode with two owners afterwards | 15 tokens/s |

```sh
scripts/load generate long --preset 13b --max-tokens 240 --kill-leader-at 0.35 > long.json
scripts/load run long.json --model /tmp/13b --pin-cores --read-timeout-s 120
```

The measured runs left out that file's second reboot, of two devices.

The same workload on `small`, on one 8-core Zen 5 virtual machine, as ranges over the runs. Throughput
on these machines also drifts by 10% and more without a rebuild.

| Links, resident budget | Runs | Tokens/s before | One board rebuilds | Two boards rebuild | Worst p99 gap | Rebuild times |
|---|---|---|---|---|---|---|
| Loopback, default | 2 | 138 to 148 | 101 to 130% | 99 to 164% | 0.94x | 8 s, 15 s |
| Loopback, 0 | 3 | 30 to 40 | 89 to 98% | 74 to 98% | 1.77x | 80 s, 91 s |
| Gigabit, default | 2 | 86 to 107 | 83 to 93% | 90 to 103% | 1.14x | 8 s, 16 s |
| Gigabit, 0 | 2 | 29 to 31 | 81 to 95% | 89 to 94% | 1.58x | 80 s, 89 s |

Killing the leader there delays a stream by at most 1.0 s at 250 tokens of context, and 1.7 s at 4,000.

## Larger stations

Three runs each on separate machines of 2 cores, with `thread_count = 1` and no faults.
[journal/larger-stations.md](larger-stations.md) has the method and the limit.

| Devices / coordinators | 14 / 3 | 24 / 5 | 32 / 6 |
|---|---|---|---|
| Tokens/s while 25 requests decode | 10.6 to 11.0 | 11.6 to 14.0 | 12.3 to 13.2 |
| Tokens/s while 192 requests keep every owner full | 25.6 to 28.9 | 37.3 to 40.7 | 33.6 to 39.5 |
| Tokens/s over those whole runs, including their tail | 17.5 to 27.5 | 21.7 to 25.3 | 15.3 to 18.8 |
| Peak resident memory of a device | 1.18 GB | 0.60 GB | 0.60 GB |

The target of 1.5 times the throughput at 32 devices is missed. [journal/fleet.md](../docs/guide/fleet.md) has the figures
for peer stations.

## Estimate for Raspberry Pi 5

This is an estimate, not a measurement. `codedlm plan --preset 13b` gives the upper limits for 25
requests: 138 tokens/s from compute, 80 from DRAM, and 63 from the reply links while no device is
excluded. A board reads memory about as fast as these cores did. If its core needs 2 to 3 times as long for an owner's
work, the gigabit figures above become about 30 to 40 tokens/s for 25 requests, and 4 to 5 for one. Without multicast or relays
the links allow 25.
