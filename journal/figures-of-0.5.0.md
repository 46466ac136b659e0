# The published figures of version 0.5.0, and of early commits of 0.6.0

These sections were on the [performance page](../docs/performance.md), and were not measured again on the last commit of 0.6.0.
Unless they say otherwise, the speeds are for the `13b` preset with **5-bit weights, the default of an import**, on 14 devices and 3 coordinators with gigabit links.
Two devices lie, and each device [stalls 0.8 times a second](../docs/development/benchmarks.md#comparing-two-versions). Every answer was compared with the reference.
The versions of a table alternated three times, each with its own arithmetic version, and a cell has all three runs. Version 0.5.0 is 0813c3b3, and 0.4.0 is 0f04fac.

No real board has been measured; [`scripts/benchmark board`](../docs/development/benchmarks.md#a-real-board) estimates one.
[The journal](earlier-figures.md) has the figures of earlier versions. Packet loss, a station on separate machines and the memory of a full `14b` cache were last measured there.

| Machine | Description |
|---|---|
| Zen 3 | An otherwise idle 32-core virtual machine (AMD EPYC, AVX2), with one core per node and the [emulated switch](../docs/development/benchmarks.md#emulated-hardware). The default on this page |
| Zen 4, Zen 5 | Shared ones with AVX-512 VNNI |

The commands below use these functions. Version 0.4.0 needs `--arithmetic-version 1` for its model, and `CODEDLM_BINARY`.

```sh
generate() {  # LAYERS. The vocabulary shrinks with the layers, which keeps the LM head in proportion.
  build/bin/codedlm model generate --preset 13b --weight-bits 5 --seed 1 --layer-count $1 --vocabulary-size $((800 * $1)) --output /tmp/13b-$1
}
run() {  # LAYERS UP_ARGUMENTS OPTION...
  scripts/benchmark --model /tmp/13b-$1 --seed 7301 --stalls per-second --variant "--link-mbit-per-s 1000 $2" "${@:3}"
}
```

## The main job

25 questions arrive at once at a station of **14 boards**, and one device reboots. These runs have all 40 layers and 70% of the main job's lengths, so each answer has 280 tokens.

| Seconds, for the seeds 27101 to 27103 | 6f4ff8d5 | 0.5.0 |
|---|---|---|
| **Completion, p99** | **234, 224, 221** | **296, 268, 267** |
| Completion, median | 228, 219, 216 | 285, 261, 257 |
| First token, p99 | 85, 78, 63 | 133, 107, 105 |
| Largest token gap | 2.0, 2.4, 2.4 | 1.6, 1.8, 1.7 |
| The least time that the busiest link allows | 132, 124, 119 | 136, 128, 127 |

The gaps are longer because [the first answers are paced](../docs/design/rounds.md#prompts-or-answers) while others wait for their prompts. With seed 61107, version 0.5.0 had a p99 of 281, 304 and 292 s, and 0.4.0 of 357, 353 and 332 s.

```sh
run 40 "--boards 14" --seed SEED --tokens 280 --prompt-scale 0.7 --measures burst
```

[The journal](main-job-on-14-boards.md) shows where that time goes. `peak`, with 100 such questions, has not been measured at this size.

### Other loads

These runs of cf3d7587 have [fewer layers](../docs/development/benchmarks.md#fewer-layers), windows of 4 to 20 s, and the seeds 27011 to 27013. They precede the last changes to the AVX2 kernels.

| Measure | Layers | cf3d7587 | 0.5.0 |
|---|---|---|---|
| 25 answers at 900 positions on 17 boards, tokens/s | 6 | 266, 245, 264 | 201, 226, 265 |
| One answer on 14 boards, tokens/s | 6 | 32.5, 30.6, 34.4 | 23.5, 29.9, 29.2 |
| 25 sessions of 4,000 tokens on 14 boards, tokens/s | 2 | 394, 553, 532 | 477, 444, 514 |
| A short burst on 14 boards whose leader is killed: p99 completion time, s | 4 | 14.2, 12.9, 11.9 | 19.3, 13.7, 15.8 |
| Its largest token gap, s | 4 | 0.91, 0.91, 0.94 | 1.06, 1.11, 1.10 |

```sh
run 6 "" --seed SEED --tokens 60 --measures context
run 6 "--boards 14" --seed SEED --tokens 120 --measures single
run 2 "--boards 14" --seed SEED --scale-memory --tokens 150 --settling-tokens 100 --measures sessions
run 4 "--boards 14 --switch-cores 0" --seed SEED --tokens 120 --prompt-scale 0.25 --measures leader-loss
```

## Beside distributed-llama

Commit e12498f1 and distributed-llama a92737f (0.17.3 and three commits) alternated three times on an otherwise idle 32-core virtual machine with an Intel Xeon (Emerald Rapids). The answers have 16 tokens.

| Tokens/s | codedlm, 17 nodes of one core | distributed-llama, 8 nodes of one core | The same with two cores each |
|---|---|---|---|
| 25 answers | 50.5, 48.8, 46.6 | As for one answer | As for one answer |
| One answer | 4.1, 4.7, 3.8 | 4.0, 3.5, 3.2 | **6.2, 6.1, 5.9** |
| A prompt of 128 tokens | 64, 65, 59 | 14, 11, 12 | 16, 15, 15 |

distributed-llama serves one request at a time and verifies nothing. It had random Q4_0 weights of the same shape, uncapped loopback, and no faults. Eight nodes are its maximum for this shape.
With about as many cores, it is faster for one answer.

```sh
run 40 "" --tokens 16 --measures decode single prompt:128
```

## Version 0.5.0

These runs have all 40 layers. The speedup is the ratio of the medians.

| Measure | Commit | 0.5.0 | 0.4.0 | Speedup |
|---|---|---|---|---|
| 25 answers at 900 positions, tokens/s | 73741fa6 | 37.6, 44.5, 44.3 | 31.3, 32.7, 37.3 | 1.35 |
| The same with four slow cores for each coordinator | 7a13db83 | 31.6, 31.9, 31.4 | 22.6, 25.2, 23.5 | 1.34 |
| One answer, tokens/s | 73741fa6 | 6.0, 6.4, 6.2 | 4.8, 5.8, 6.0 | 1.07 |
| A burst of 25 questions with a quarter of the main job's lengths: p99 completion time, s | 73741fa6 | 96, 93, 95 | 108, 105, 98 | 1.11 |
| Its largest token gap, s | 73741fa6 | 2.6, 1.7, 10.2 | 2.1, 2.1, 2.2 | |

The [probable cause](bugs/takeover-waits-for-prompts.md) of the 10.2 s gap has since been mitigated. The burst of 0.5.0 had `--coordinator-option audit=idle`, and its other measures had no audits.

```sh
run 40 "" --tokens 20 --measures context single
run 40 --slow-cores --tokens 20 --measures context
run 40 "" --tokens 100 --prompt-scale 0.25 --measures burst
```

### Other stations and networks

These runs of 6df61465 have [6 of the 40 layers](../docs/development/benchmarks.md#fewer-layers), so a full model would give about 15% of the rates. Each window lasts 4 to 10 s.

| Measure | 0.5.0 | 0.4.0 | Speedup |
|---|---|---|---|
| 25 answers at 900 positions on 17 boards, tokens/s | 216, 212, 252 | 190, 181, 204 | 1.14 |
| On 14 boards | 191, 227, 234 | 169, 166, 177 | 1.34 |
| Without liars | 192, 209, 203 | 156, 162, 176 | 1.25 |
| With relays in place of multicast, and 0.6 ms of delay each way | 133, 142, 131 | 112, 104, 130 | 1.19 |
| One question of 1,000 tokens with an answer of 400: completion, s | 15.6, 16.1, 14.3 | 16.3, 18.1, 15.8 | 1.04 |
| Its first token, s | 2.7, 2.7, 2.6 | 2.7, 2.9, 2.7 | 1.00 |

The largest token gap was 0.41 s, against 0.83 s. No resource is saturated: with 25 answers and multicast, the busiest coordinator works for 57 to 70% of the time, the mean device for 53 to 60%, and the busiest coordinator link for 35 to 47%.

```sh
run 6 "" --tokens 40 --measures context question
run 6 "--boards 14" --tokens 40 --measures context
run 6 "" --tokens 40 --no-liars --measures context
run 6 "--delay-us 600 --coordinator-option use_multicast=false" --tokens 40 --measures context
```

### Long contexts

These are 25 distinct sessions on 14 boards, with commit 6511efa3. The model has 2 layers and cache memory in proportion, so a full model would give about a twentieth of the rates.

| Tokens/s | 0.5.0 | 0.4.0 | Speedup |
|---|---|---|---|
| Short contexts | 491, 637, 643 | 441, 545, 571 | 1.17 |
| **4,000 tokens** | **377, 508, 562** | **233, 299, 322** | **1.70** |
| In the 1 to 2 s before a device's reboot | 411, 396, 551 | | |
| In the 4 s until it has rejoined | 398, 434, 544 | | |
| In the 2 to 3 s after that | 352, 353, 496 | | |

No token gap around the reboot exceeded 0.22 s. The host withheld CPU time from the first run of 0.4.0. With so few layers, each pass's fixed costs favor the ratio of long to short contexts.
[The journal](long-contexts.md#results) bounds that effect, and has one unchecked run with 17 boards and with a coordinator's loss.

```sh
run 2 "--boards 14" --scale-memory --tokens 150 --settling-tokens 300 --measures sessions rebuild
```

With 8-bit blocks, the checks of the cache against [memory damage](../docs/design/memory-damage.md) cost 4.4% of the rate at 1,500 positions, in one run on Zen 5.

### Failover

The etcd leader's coordinator fails at 60% of a shortened burst. These runs of 6511efa3 have 4 layers and the kernel's links, so a takeover fetches and computes much less than on a full model.
The added time is the largest token gap after the fault, less the median gap before it.

| Fault | `MEASURE` | Added to the gap, s | p99 completion time, s |
|---|---|---|---|
| Killed, version 0.4.0 | `leader-loss` | 0.76, 0.98, 0.74 | 16.3, 12.7, 12.2 |
| Killed | `leader-loss` | 0.96, 1.01, 1.09 | 9.9, 11.9, 11.2 |
| It runs for 6% of the time | `slow-leader` | 1.93, 2.73, 2.95 | 9.9, 11.4, 12.3 |
| Its etcd member is paused | `paused-store` | 2.20, 2.18, 2.37 | 11.0, 12.7, 12.0 |
| Its packets to one follower are lost | `one-way-link` | 2.14, 2.03, 1.93 | 12.7, 13.0, 10.8 |
| Its port has a tenth of the rate | `slow-port` | 0.37, 0.31, 0.34 | 12.4, 11.9, 10.9 |

In 7 of 12 runs, a sick leader had a higher p99 than the killed one of the same repetition, by up to 2.8 s. [The journal](demotion.md#the-13b-model) has single runs of earlier commits on 40 layers.

```sh
run 4 "--switch-cores 0" --tokens 120 --prompt-scale 0.25 --measures MEASURE
```

### Audits

This is the same burst and commit, with the emulated switch and without a coordinator's fault.

| [Audit](../docs/guide/audit.md) `MODE` | p99 completion time, s | p99 first token, s |
|---|---|---|
| `off` | 11.5, 11.0, 10.4 | 3.7, 3.8, 3.4 |
| `idle`, the default | 11.7, 10.8, 11.3 | 4.3, 3.3, 3.9 |
| `required` | 33.2, 31.8, 32.1 | 32.8, 31.4, 31.8 |

The default's mean is 3% above that of `off`, which is less than the spread of either.

```sh
run 4 "--coordinator-option audit=MODE" --tokens 120 --prompt-scale 0.25 --measures burst
```

## A surge

300 questions arrive within a minute at 40 stations, 100 of them at one. The target is a p99 of 240 s, or of 360 s if that station goes dark. Every token of these runs equals the
reference, and no acknowledged request was lost.

| Seconds, for each run | 0.5.0 | 0.4.0 |
|---|---|---|
| **Completion p99** | **216, 219, 223** | 297 |
| Completion p50 | 158, 157, 158 | 155 |
| Slowest answer | 220, 247, 240 | 326 |
| First token p99 | 49, 50, 54 | 100 |
| **Completion p99, with the busy station dark** from 45 s for 400 s | **230** | 997 |
| Completion p50 and slowest answer, likewise | 167 and 257 | 157 and 1,005 |

| Condition | Value |
|---|---|
| Machines | One shared virtual machine of 2 cores (AMD EPYC) for each station. Two runs at a time shared them, on different ports |
| Network | An 80 ms round trip with 1% loss each way. Ten stations are cut off from 20 s for 40 s |
| Devices | **A stand-in for `13b`:** one device on `tiny`, [throttled](../docs/development/surge.md) to 6.6 tokens/s for one answer and 40.7 for 25 in both versions. Four stations have half that speed. Busy hosts slowed others, so the median station had 6.1 to 6.3 tokens/s |
| Questions | Seed 4101, and 4102 for the third run. The other 200 are spread by a Zipf law. No prefix is cached at the start |

The runs of 0.5.0 had the placement of commit 2c465881. [surge.md](../docs/development/surge.md#run-on-separate-machines) has the other steps:

```sh
scripts/surge prepare --directory run --hosts HOSTS --seed 4101 --slow-station-count 4 --stall-ms 6.48 --link-mbit-per-s 3.12
```

Add `--dark-at-s 45 --dark-for-s 400` for the outage. Version 0.4.0 needs 6.85 ms and 3.10 Mbit/s for the same rates.

## Estimate for Raspberry Pi 5

**No board has been measured.** These figures come from [`scripts/arm-cost`](../docs/development/benchmarks.md#arm-cost-without-a-board) at commit 4756a83e, for 14 boards
at 2.4 GHz with gigabit links and no stalls. The range for 25 answers goes from no overlap of the devices, links and owners to a combination that was up to 45% too
high on x86-64. One answer has no overlap.

| Estimated tokens/s | 930 positions | 4,000 positions |
|---|---|---|
| 25 answers | 23 to 53 | 20 to 48 |
| One answer | 4.1 | 3.9 |

| Step of one layer | Estimated µs on one core |
|---|---|
| A data shard of 896 x 5,120, times 1 row and 13 | 193 and 935 |
| A parity shard of that size | 90 and 837 |
| An owner's decoding and checks, for each row | 140 |
| The nonlinear steps of a row | 307 |
| A row's attention at 930 and 4,000 positions | 328 and 1,269 |

## Other measurements

### Self-check

A [code check](../docs/design/self-check.md) reads 28 MB. On a fully loaded AMD EPYC machine it takes 1.9 to 2.8 ms of CPU time, and the known-answer
tests take 0.2 ms for each core. The checks run on their own threads, and keep 6 MB more of the program's files resident.

The table has three alternating runs of a `tiny` station of 14 boards, all on three cores of that machine. Each device delays each round by 8 ms,
which gives about the token rate of `13b`. The CPU time is that of the thread `code-check`, from `/proc/PID/task/*/schedstat`.

| Load | Figure | Version 0.4.0, without checks | With checks |
|---|---|---|---|
| One request of 12 tokens | First token, ms | 193, 197, 199 | 214, 192, 206 |
| | Last token, ms | 1,966, 2,022, 2,031 | 2,029, 2,033, 2,060 |
| | Checks, share of one core for each coordinator | | 1.5%, 1.2%, 1.3% |
| 25 requests of 60 tokens | First token, median, ms | 534, 576, 547 | 561, 610, 571 |
| | Tokens/s | 120.5, 122.1, 120.3 | 117.0, 117.0, 117.8 |
| | Checks, share of one core for each coordinator | | 4.6%, 4.0%, 4.2% |

On a Raspberry Pi 5 with 10 GB/s of memory bandwidth, a check takes an estimated 2.8 ms. At the 15 to 20 checks a second of this load, that is an
estimated 4 to 6% of one of its four cores, and the same share of its bandwidth.

### Kernels

```sh
ninja -C build kernels_benchmark
build/bin/kernels_benchmark --benchmark_min_time=0.02 --benchmark_repetitions=7 --benchmark_enable_random_interleaving \
  --benchmark_filter='Peak|streams:1|13b/(4096x5120|640x16384).*inputs:(1|8|12|32)$'
```

The figures are the median and (best) of 7 repetitions on one virtual core of an AMD EPYC. The Zen 3 was otherwise idle, and its figures are from three such runs over 256 MB of shards.
The Zen 5 was busy. `CODEDLM_INSTRUCTION_SET` selects the instruction set. No ARM board has been measured.

| Roofline | Zen 3, `avx2` | Zen 5, `avx512-vnni` |
|---|---|---|
| `InstructionPeak`: `VPMADDUBSW` and `VPADDW`, or `VPDPBUSD`, on registers | 162 (163) GMAC/s | 427 (441) GMAC/s |
| `MemoryBandwidth`: one sequential stream | 20 (21) GB/s | 27 (28) GB/s |

`Multiply` in GMAC/s, for `13b` shards that stream from DRAM in huge pages, in ranges of 128 rows. Gate and up have 4,096 x 5,120 values, and down 640 x 16,384.
Inputs are Gaussian, with a deviation of a quarter of their limit. The figures include packing the input, and with limits below 127
the overflow entries of a 5-bit model. With one input row, GB/s is GMAC/s times value bits / 8.

| CPU | Shard | Value bits | Input limit | 1 input row | 8 | 12 | 32 |
|---|---|---|---|---|---|---|---|
| Zen 3 | Gate and up | 5 | 29 | 27 (29) | 119 (121) | 126 (130) | 128 (130) |
| | | 8 | 29 | 17 (18) | 108 (121) | 124 (128) | 129 (132) |
| | | 4 | 127 | 34 (38) | 129 (131) | 133 (138) | 137 (140) |
| | | 8 | 127 | 17 (18) | 78 (79) | 76 (78) | 74 (76) |
| | Down | 5 | 55 | 27 (28) | 117 (119) | 120 (127) | 121 (124) |
| | | 8 | 55 | 16 (18) | 109 (110) | 114 (117) | 112 (114) |
| | Down, in blocks of 1,024 columns | 5 | 55 | 23 (25) | 104 (108) | 113 (117) | 122 (125) |
| | | 8 | 55 | 15 (16) | 95 (99) | 103 (107) | 110 (114) |
| Zen 5 | Gate and up | 5 | 29 | 35 (36) | 267 (278) | 308 (332) | 315 (336) |
| | | 8 | 29 | 26 (29) | 185 (199) | 268 (295) | 291 (321) |
| | Down, in blocks of 1,024 columns | 5 | 55 | 28 (31) | 210 (224) | 223 (247) | 278 (313) |
| | | 8 | 55 | 19 (20) | 153 (160) | 209 (248) | 278 (281) |

On one Zen 3 core, one input row is bound by DRAM, and 8 or more by arithmetic. With 12 cores at once, each read only 6 to 10 GB/s, which binds 8-bit shards up to about 12 input rows.
The Zen 3 figures are those of version 0.5.0. [Uniform runs](../docs/design/kernels.md#matrix-products) now give about 1.02 to 1.08 times those rates with 12 input rows and limits below 127, and 1.10 to 1.13 times with 32, with 12 cores at once.
A matrix of 12 or 16 bits has two planes, and takes two such products.

For a Cortex-A76, llvm-mca **estimates** the inner loop at 81%, 86% and 90% of the `SDOT` peak for 5-bit shards with 8, 12 and 18 input rows, and at 99% for 8-bit shards. That assumes no cache misses.

On Zen 5, `Pack` and `Unpack` convert 3 to 5 billion values per second from and to int16 rows in memory.

### Attention

`taskset -c 23 build/bin/attention_benchmark` times the resident attention of one `13b` layer on one core, with its softmax and checksums. The cache streams from DRAM in 4 KB pages.
The figures are microseconds for each row, with the narrow cache and then with 8 bits. Those of Zen 5 are 3rd percentiles, as medians of five runs on a busy machine; the means are up to 1.5 times as long.

| Rows | Position | Zen 5, `avx2` | Zen 5, `avx512-vnni` | Cortex-A76, estimated without cache misses |
|---|---|---|---|---|
| 1 | 100 | 37, 38 | 23, 23 | 61, 61 |
| 1 | 930 | 146, 248 | 96, 126 | 328, 427 |
| 1 | 4,000 | 536, 942 | 319, 528 | 1,297, 1,774 |
| 32 | 896 | 104, 151 | 46, 56 | |
| 32 | 3,968 | 410, 656 | 188, 242 | |
| Roofline of the products | 4,000 | 230 | 100 | 530 |
| Roofline of reading the narrow cache | 4,000 | 225 | 225 | 430 |

### Sealing and coded attention

These figures are for a narrow `13b` cache at (14, 8), on one busy Zen 5 core. They come from `build/bin/cache_benchmark` and `coding_benchmark`.

| Work of an owner | Cost |
|---|---|
| Sealing a block | 16 ms, in 55 tasks |
| Encoding one share again | 2.3 ms, in 41 tasks |
| Deriving a sketch again | 5.4 ms, in 40 tasks |
| One row and layer over 62 coded blocks | 63 kB sent, with weights as sharp as the presets', and about 280 kB received |

### Structured output

These are 124 short extraction and classification requests with a `json_schema`, in English, Spanish, French and Portuguese. They are model-written and
model-labelled, and not in the repository. Each ran with three seeds at temperature 0.7 and 120 tokens, on the default import of the model.

| Model | Run with | Right | Wrong | 422 or `length` |
|---|---|---|---|---|
| SmolLM2-1.7B-Instruct | `codedlm up --devices 4 -k 2 -f 1` | 90% | 5% | 5% |
| SmolLM2-135M-Instruct | `codedlm reference` | Not scored | Not scored | 73% |

In 20 further requests, the true answer does not fit the schema. Of their 60 runs on the 1.7B model, 45 failed. In 15 the model itself wrote a false value that fits,
such as a date where none was given.

### The library

A station on `tiny` had a library of 10,017 pages, nearly all of 450 generated words with Zipf's distribution: 36 MB of parts and a 74 MB index. The machine was an
AMD EPYC virtual machine with a load of 190 on 32 cores. `build/bin/library_benchmark` searches the same kind of library without a station.

| Measure | Result |
|---|---|
| `POST /v1/library/search` with 2, 8 and 500 words, 100 times each | Medians of 9, 20 and 40 ms; the slowest took 123 ms |
| Growth of a coordinator's peak resident memory | 8 MB for fetching and indexing; 15 MB on the one that also served the upload and the searches. The memory plan's fixed part has 300 MB |
| `library add` of all pages, until one coordinator searches them; until all three do | 25 s; 36 s |

### Power cuts

All 14 boards are killed and restarted during 25 answers with prompts of 840 tokens, on `tiny` with devices that stall 8 ms in each round and have 30 Mbit/s.
The ranges are from three alternating runs on a busy Zen 5. No real card has been measured.

| Version | The last answer resumes after | Recomputed tokens, of 22,200 | First token of a new question of 20 tokens |
|---|---|---|---|
| 0.4.0 | 18 to 20 s | All | 13 to 16 s |
| With `disk_cache_bytes = 0` | 20 to 30 s | All | 0.4 to 1.2 s |
| With the [disk cache](../docs/design/disk-cache.md) | 2.6 to 4.1 s | 810 to 880 | 0.3 to 0.4 s |

| Cost of the disk cache | Method | CPU time |
|---|---|---|
| Writing one block's file of `13b` | `build/bin/disk_cache_benchmark` | 1.5 to 1.8 ms, once in 64 tokens |
| Reading it | The same | 0.8 ms |
| The `disk-cache` threads' part of all CPU time while 12 answers decode | One run on `13b` with 2 layers, from `/proc/PID/task/*/schedstat` | 0.3% on coordinators, 0.6% on devices |

As an estimate, a device reads the shares of 25 sessions of 4,000 tokens in 10 to 20 s from a card with 40 to 90 MB/s.

### Disk writes and stalls

`tools/store_benchmark.py` runs the store on ext4 loop devices, with `tiny` slowed to about the speed of `13b`. These ranges
are from three to five runs on a shared AMD EPYC virtual machine, not from a real card.

| Measure | Options | Result |
|---|---|---|
| One voter's writes in a peak of 25 answers | None | 1.8 to 2.0 KB a token |
| Its writes under that load without a break, at 95 tokens/s | `--warm-up-seconds 180` | 0.8 to 0.9 KB a token, or 6.7 to 7.1 GB a day |
| Elections in a minute in which each disk stalls for 1.5 s about 9 times | `--stall-gap-s 5 --seconds 60` | 0 |
| Largest token gap when the leader is killed | `--kill-leader --seconds 3 --clients 6 --link-mbit-per-s 8` | 0.82 to 1.03 s |

### Background work

These are the completion times of a question of 200 tokens with an answer of 120, with commit 6511efa3 and 4 layers on Zen 3. The batch's own results were not compared with the reference.

| Load of another user | On the idle station, s | Beside the load, s |
|---|---|---|
| A batch of 2,000 requests | 3.04, 2.52, 2.61 | 3.08, 3.84, 3.12 |
| 64 ordinary requests | 2.98, 3.45, 2.62 | 6.45, 6.88, 5.78 |

```sh
run 4 "" --tokens 120 --window-s 2 --measures beside-user beside-batch
```

The following are from 4 devices with k = 2 and generated models, on a heavily loaded AMD EPYC virtual machine, so the times vary by a factor of two. [The journal](background-work.md) has the method.

| Measure | Result |
|---|---|
| Rows of a running batch that are computed between a question's first and 36th token (`small`, one core, 6 questions) | 0 |
| The station's rows for each token of a question, beside 63 ordinary requests of another user (`EnginePriorityTest`, virtual time) | 36; 64 without the [limit](../docs/design/scheduling.md#shares-of-a-pass) |
| Upload of 2,000 requests in 8.3 MB; until all have 8 tokens (`tiny`, 14 devices, one run, without the wait for their audits) | 2.5 s; 12 s |
| Peak memory with 23 MB of files, after that batch and a restart | 68 to 87 MiB for a coordinator, and 141 to 157 MiB for its etcd |
