# The published figures of versions 0.2.0 to 0.4.0

These sections were on the performance page until they became stale. The main job and the comparison with the peer were measured on 0.2.0, and the others before the release of 0.4.0.
Unless they say otherwise, they have the 5-bit `13b`, 14 devices of which two lie, 3 coordinators, gigabit links and a stall in 1 round of 1,000, and every answer equalled the reference.

| Machine | Description |
|---|---|
| Zen 5 | A shared 32-core virtual machine (AMD EPYC, AVX-512 VNNI), with one core per node and the [emulated switch](../docs/development/benchmarks.md#emulated-hardware) |
| Zen 3 | The same with AVX2 only, where the devices' arithmetic is the limit |
| Separate machines | One shared virtual machine of 4 cores (Zen 5) per node, 1.2 to 3 ms apart, without multicast |

## The main job

`peak` is 100 requests of 400 tokens, 25 at a time, with one device killed and restarted. A prompt has 840 tokens on
average. This is one run on Zen 5, while builds and tests kept its other cores busy.

| Figure | Value |
|---|---|
| **Completion time, p99** | **364 s** |
| Completion time, p50 | 284 s |
| First token, p50 and p99 | 18 s and 105 s |
| Token gap, p50, p99 and largest | 0.62 s, 2.2 s and 3.6 s |
| Answer tokens per second, prefill included | 33.7 |
| Prompt tokens computed, of those submitted | 14,993 of 84,068 |
| Traffic per computed token | 4.8 MB |
| Wrong tokens, false exclusions and refusals | 0 |

```sh
build/bin/codedlm model generate --preset 13b --weight-bits 5 --seed 1 --output /tmp/13b
scripts/benchmark --model /tmp/13b --seed 52711 --tokens 400 --measures peak --variant "--link-mbit-per-s 1000"
```

## Tokens per second

These are three runs on an otherwise idle machine. On Zen 5 they alternated with the peer.

| Measure | Zen 5 | Zen 3 | distributed-llama on Zen 5 | The same with two cores per node |
|---|---|---|---|---|
| 25 answers | 48.6, 45.5, 46.7 | 36.1, 35.3, 36.5 | As for one answer | As for one answer |
| One answer | 7.4, 6.7, 7.3 | 5.3, 5.8, 5.0 | 3.9, 3.5, 3.7 | 6.4, 6.5, 6.6 |
| One prompt of 1,000 tokens | 73, 71, 73 | | | |

```sh
scripts/benchmark --model /tmp/13b --seed 7301 --tokens 48 --measures decode single prompt --variant "--link-mbit-per-s 1000"
```

The answers follow one-token prompts and have 48 tokens, or 24 on Zen 3, so attention costs almost nothing. A token needs
3.6 MB of replies, so the three coordinators' links could carry about 98 tokens/s.
[This entry](streamed-rounds.md#where-a-layers-time-goes) shows where the rest of the time goes.

distributed-llama 0.17.3 ran on 8 nodes, its maximum for this shape, over uncapped loopback. It was built for this CPU
and had random Q4_0 weights. It serves one request at a time and verifies nothing. Its speed varies widely between
machines of this kind: version 0.16.4 gave 3.4 to 7.7 tokens/s with one core per node, and 9.1 to 14.5 with two. Its
prompts then advanced 11 to 22 and 26 to 32 tokens/s.

## Packet loss and slow cores

These are tokens/s for 25 answers on Zen 3, in short windows whose tokens were not compared with the reference. Each
row was measured on one host, so compare within a row only.

| Condition | Without it | With it |
|---|---|---|
| 1% packet loss | 25, 27, 25 | 22, 24, 25 |
| 5% packet loss | 25, 27, 25 | 13, 13, 14 |
| Relays in place of multicast | 25, 27, 25 | 20, 26, 25 |
| Four coordinator cores at a third of the speed, in place of one | 38, 42, 41 | 30, 29, 31 |

## On separate machines

These are three runs of each measure on 17 machines, with a development build of 0.3.0. No device rebooted, and every token was compared with the reference.

| Figure | Value |
|---|---|
| 25 answers of 16 tokens, tokens/s while all run | 18.0, 19.0, 16.5 |
| One answer of 16 tokens, tokens/s | 1.54, 1.49, 1.27 |
| 6 prompts of 128 tokens, tokens/s until the last one ends | 41, 42, 46 |
| A shortened burst: p99 completion time | 148, 144, 131 s |
| Its largest token gap | 4.6, 3.3, 3.2 s |

The burst is `scripts/load generate burst --no-faults --max-tokens 80` with the seeds 841101 to 841103, and every prompt cut to a fifth.
It ran against [remote coordinators](../docs/development/workloads.md#commands). The liars and stalls came from each device's
[`fault.json`](../docs/development/fault-injection.md). A steady supply of prompts runs at 61 to 67 tokens/s, and fills about 60% of the coordinators' links.

On 17 other machines, 25 such prompts had long answers, and a coordinator failed every 25 s, for 10 s. The usual token gap was 1.3 to 1.5 s.
The added time is the largest gap after the fault, less the median gap before it.

| Fault | Count | Until every answer had its next token | Added to the gap |
|---|---|---|---|
| The etcd leader runs for 6% of the time | 7 | 1.8 to 2.1 s | 0.6 to 2.0 s |
| The etcd leader is killed | 3 | 1.9 to 2.6 s | 1.4 to 2.0 s |
| A follower runs for 6% of the time | 1 | 2.1 s | 1.7 s |
| A follower is killed | 1 | 1.5 s | 1.1 s |

With the full prompts of `peak`, 11 of 13 faults added 1.9 to 2.7 s, and the other two 5.0 and 6.1 s. That is one run, of a build that lacks
the fixes for those two.

The traffic passes through a user-space tunnel, so these figures do not predict the speed on a switch. The machines' speed
varies by a quarter within minutes. [slow-networks.md](slow-networks.md) has every run, and
[earlier runs](separate-machines.md) on machines of one core, including the layout of 14 boards.

## Memory with a full cache

A `14b` station, which has the shape of Qwen2.5-14B, held 25 sessions of 4,000 distinct tokens on separate machines of one core and 4 GiB. While
all 25 decoded, a device was replaced by a blank one, which had its shards after 20 s. The tokens were not compared with
the reference.

| Node | Peak resident memory |
|---|---|
| A coordinator with its etcd member | 3.37 GB |
| A device | 3.02 GB |
