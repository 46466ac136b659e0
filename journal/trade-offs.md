# Owners, k, digests and merging

Each of these has a case for both sides on paper, and none had been timed. All figures are `13b` on a
quiet 32-core Zen 3 virtual machine with only AVX2, one core per node. Variants ran alternately, three
times, with a new seed per pair, and every answer was compared with the reference. Two devices lie and
all stall, unless a row says otherwise. Cells list the three runs.

On this machine the devices' compute is the limit, near 31 tokens/s: with 12 cores busy, a core
multiplies 4-bit shards at 91 to 94 GMAC/s and 8-bit shards at 48 to 49, and reads DRAM at 7.6 GB/s.
A capped link carries 120 MB/s. One variant's runs differ by up to 25%, so only differences that
hold in every pair count.

## One owner against three

Every owner's pass streams all shards from DRAM, so three owners of one request each cost a device
three passes where one would do. One owner, however, has one CPU and one link.

Tokens/s over loopback at commit 5f0069c, which has no pipelining within an owner:

| Requests | Three coordinators | One coordinator |
|---|---|---|
| 2 | 6.5, 6.8, 5.6 | 8.2, 8.3, 8.1 |
| 8 | 15.6, 17.3, 15.7 | 20.0, 20.8, 22.0 |
| 25 | 30.7, 34.4, 27.3 | 21.2, 22.3, 22.1 |

That suggested an owner count that follows the load. With `min_jobs_per_owner`, the assigner uses an
idle coordinator only when every other owner has that many requests. Standbys and failover do not
change, and no running request moves. On gigabit links, at commit 306999d:

| Measure | Spread (1) | Packed (8) |
|---|---|---|
| Decode, 3 requests, tokens/s | 6.2, 5.5, 7.0 | 8.8, 10.8, 11.4 |
| Decode, 8 requests, tokens/s | 13.1, 16.4, 16.3 | 13.9, 16.0, 16.5 |
| Burst of 4, last first token, s | 9.5, 14.4, 12.2 | 17.7, 20.9, 17.1 |
| Burst of 4, last completion, s | 21.6, 22.9, 16.3 | 22.7, 26.2, 21.1 |

The burst has prompts of 15% of their length and answers of 20 tokens, so it weighs prefill three
times as much as the main job does.

We expected the loopback gain at 8 requests to carry over. It does not, probably because 8 rows keep
one owner's link busy for 0.3 s a pass. Packing wins only up to about 4 requests, and there it delays
first tokens 1.4 to 1.9 times. **The default spreads.** With 400-token answers, packing 4 would
probably finish a light load sooner; that was not measured. The option is for stations with such
traffic. At 25 requests, both settings give the same assignment.

A policy that gets both gains would prefill on an idle coordinator and then move the session to the
decoding owner. It would put a takeover into the path of every request, and was not built.

## k = 8, 9 and 10

A larger k makes each shard smaller, by 11% and 20%. With 14 devices and two liars excluded, it also
leaves 4, 3 and 2 devices beyond k. Decode of 25 requests on gigabit links, at 5f0069c:

| k | Tokens/s | p99 token gap, s | Hedged rounds | MB per token |
|---|---|---|---|---|
| 8 | 30.4, 32.2, 28.3 | 0.96, 0.90, 0.96 | 1 to 2% | 5.7 |
| 9 | 32.5, 27.5, 30.5 | 1.08, 1.13, 0.96 | 1 to 2% | 5.6 to 5.7 |
| 10 | 26.0, 31.3, 29.2 | 1.21, 1.08, 1.27 | 3 to 5% | 5.5 |

We expected 12% and 25% more throughput from a machine that compute limits, and saw none. The likely
cause is that a round waits for its slowest share, and a larger k leaves fewer devices to choose
from; this was not profiled. The gaps grow with k. **k stays 8**, which also tolerates the most
absent devices.

## Digests against full replies

There are digests only while fewer than f devices are excluded, so these runs have no faults. Decode
of 25 requests, in tokens/s:

| Links | Commit | Digests | Full replies | MB per token |
|---|---|---|---|---|
| 1,000 Mbit/s: compute limits | 5f0069c | 27.0, 26.5, 29.0 | 31.1, 29.6, 30.9 | 5.6 against 6.7 |
| 300 Mbit/s: the links limit | 306999d | 19.1, 19.4, 19.7 | 16.3, 16.2, 16.2 | 5.3 against 6.4 |

Digests gain 19% when the links limit, which is the ratio of the bytes. They lose 6 to 13% when
compute limits; we had assumed that they were nearly free, and did not isolate why they are not. By
interpolation they break even when the links could carry about 1.7 times what the devices compute.
`codedlm plan` puts Raspberry Pi 5 boards on gigabit links at 63 tokens/s for the replies and 80 for
DRAM, on the side where digests win. **They stay on.** On faster links, set `min_digest_value_count`
to 1,000,000,000.

## Merging on the devices

Decode of 25 requests over loopback at 5f0069c gave 30.7, 34.4 and 27.3 tokens/s with merging, and
30.9, 29.7 and 31.4 with `max_merged_row_count = 0`: no difference. Merging saves only DRAM passes,
and the AVX2 kernel is as fast at 8 rows as at 25, so this machine cannot show a gain. Owners are also
rarely at the same matrix. It stays on, because it showed no cost either.

## Where the links limit: Zen 5

The same comparisons on gigabit links and a Zen 5 virtual machine with AVX-512 VNNI, shared with builds,
at commit 8e1a67d. Tokens/s with answers of 16 tokens. Transports and digests ran alternately; k and the
single owner ran three times in a row on one station each.

| Variant | 25 requests | One request | MB per token |
|---|---|---|---|
| Default: multicast, k = 8, three owners | 52.6, 48.6, 52.4 | 6.5, 6.2, 6.8 | 5.6 |
| Relays | 37.4, 40.6, 37.7 | 5.7, 7.0, 6.1 | 8.0 |
| Unicast | 23.2, 23.2, 23.0 | 6.6, 6.6, 6.8 | 16.3 |
| k = 9 | 45.4, 45.5, 43.1 | 6.9 | 5.5 |
| k = 10 | 40.4, 37.2, 39.7 | 6.3 | 5.4 |
| One owner | 24.3, 23.8, 24.2 | 6.6 | 5.6 |
| No faults, digests | 58.1, 52.2, 51.2 | 7.4, 8.0, 6.6 | 5.5 |
| No faults, full replies | 47.8, 49.8, 47.6 | 7.3, 7.7, 7.5 | 6.6 |

Every default wins. With k = 10 the nodes sleep a quarter of the time, against a tenth: by arithmetic each device is
stalled for about 14% of the time at these round rates, so three stalls at once, which stop such a
station, are common. One owner runs three lanes and reaches 90% of its link's limit.

## Commands

```sh
scripts/benchmark --model /tmp/13b --tokens 16 --measures decode:2 decode:8 decode \
  --variant "" --variant "--coordinators 1" --variant "--device-option max_merged_row_count=0"
scripts/benchmark --model /tmp/13b --tokens 20 --prompt-scale 0.15 \
  --measures decode:3 decode:8 burst:4 \
  --variant "--link-mbit-per-s 1000 --coordinator-option min_jobs_per_owner=8"
```

[docs/development/benchmarks.md](../docs/development/benchmarks.md#variants-for-the-trade-offs) has the other variants.
