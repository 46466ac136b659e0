# Larger stations

The target: 32 devices with 6 coordinators decode 1.5 times as many tokens per second as 14 devices with 3.
**It was missed.** On a network without multicast, the ratio is 1.1 to 1.25 at 25 requests, and 1.3 to 1.47 while 192
requests keep every owner full. Over a whole finite run of 192 requests, the larger station was at best 1.13 times
as fast, and often slower. It halves each device's memory and tolerates more faults.

## Set-up

- One virtual machine per node (AMD EPYC, family 26, AVX-512 VNNI), each capped at 1,000 Mbit/s each way. Each has
  **2 cores, with `thread_count = 1`**, because traffic passes through a user-space tunnel on the machine.
- The hosts are shared. At times a machine lost nearly a whole core to steal time, and processor speeds vary.
- The network has **no multicast**, so requests go through [relays](../docs/design/network.md#multicast). The MTU is 60,000,
  the idle round trip 2 to 3.5 ms, and `net.core.rmem_max` 8 MiB.
- `13b`, seed 1, no faults, otherwise the default configuration. `scripts/load run --url` submits all requests at once,
  each with a 1-token prompt, on new seeds. Every token of every run in the tables equals the reference.

## Throughput and memory

Commit b268ffc, three runs per cell. The 14-device station always ran during a larger one's runs, so it has two sets.
*Steady* counts from the last first token to the first last token. *Sustained* counts from 15 to 60 s, while every
owner is full. *Overall* is the whole run.

| Devices / coordinators | 14 / 3 | 24 / 5 | 32 / 6 | 14 / 3 | 32 / 6 |
|---|---|---|---|---|---|
| k, f | 8, 2 | 16, 3 | 20, 4 | 8, 2 | 10, 2 |
| 25 x 16 tokens, steady tokens/s | 10.6, 11.0, 10.9 | 14.0, 13.4, 11.6 | 13.2, 12.3, 13.0 | 12.4, 9.7, 11.7 | 13.9, 11.7, 12.4 |
| The same, overall | 9.6, 10.3, 9.9 | 11.2, 11.0, 10.2 | 11.7, 11.0, 11.9 | 11.6, 6.8, 11.0 | 7.2, 5.5, 7.1 |
| 192 x 20 tokens, sustained | 28.9, 25.6, 25.6 | 37.3, 39.3, 40.7 | 39.5, 33.6, 37.7 | 30.6, 32.7, 29.2 | 40.8, 43.9, 40.6 |
| The same, overall | 27.5, 17.5, 23.6 | 21.7, 25.3, 24.0 | 17.1, 15.3, 18.8 | 30.5, 30.0, 27.3 | 20.6, 20.2, 14.4 |
| 192 x 12 tokens, overall | 27.3, 26.2, 26.2 | 24.9, 29.7, 23.6 | 26.5, 29.6, 28.3 | 15.7, 22.3, 29.1 | 21.2, 19.6, 22.6 |
| Largest device RSS, MB | 1,181 | 597 | 602 | 1,181 | 1,532 |
| Largest coordinator RSS without etcd, MB | 1,110 | 1,030 | 1,091 | 1,110 | 1,171 |

The 192 x 20 runs on 24 devices overlapped the second 14-device set. These short contexts put almost nothing in the
attention cache. Resource use in the first sustained interval, as means over the nodes of one kind; 100% is one core:

| Devices, k | 14, 8 | 24, 16 | 32, 20 | 32, 10 |
|---|---|---|---|---|
| Coordinator: process / machine CPU, % | 37 / 121 | 31 / 102 | 33 / 115 | 31 / 100 |
| Coordinator: received / sent, Mbit/s | 367 / 317 | 266 / 339 | 230 / 353 | 260 / 281 |
| Device: process / machine CPU, % | 45 / 93 | 34 / 88 | 35 / 91 | 31 / 74 |
| Device: received / sent, Mbit/s | 272 / 282 | 337 / 322 | 330 / 307 | 210 / 205 |

I added the sustained figure after the 12-token runs, whose overall rate is mostly that of their tail:

- **Admission does not grow with the coordinators.** Memory admits about 150 sessions at every size, because one
  coordinator must be able to hold all metadata. The rest of the 192 run later, in small batches. For 14 devices,
  192 requests are exactly two full batches of 3 x 32.
- **A request stays with its owner.** One of the six coordinators had 77 to 99% steal time in the runs with k = 10 and
  in the 20-token runs with k = 20, and the slowest requests finished long after the others. More coordinators make one
  slow owner more likely. Moving requests off a slow owner was not built.

## Where a round's time goes

A temporary build of 306999d timed each step with the node's own clock. Means in ms, one run each:

| Devices, requests, relays | 14, 25, 3 | 32, 25, 3 | 14, 96, 3 | 32, 96, 3 | 32, 96, 5 |
|---|---|---|---|---|---|
| Rows per round | 8.3 | 4.1 | 8.1 | 8.1 | 8.0 |
| Coordinator: request to first reply | 8.7 | 6.2 | 12.2 | 10.1 | 8.6 |
| to half of the quorum | 12.2 | 8.8 | 17.1 | 15.0 | 13.2 |
| to acceptance | 15.5 | 13.1 | 21.9 | 23.3 | 19.6 |
| Device: first to last datagram | 0.8 | 0.4 | 0.9 | 1.6 | 1.1 |
| Device: waiting for an earlier frame | 0.3 | 0.2 | 0.7 | 0.8 | 0.4 |
| Device: queue | 0.2 | 0.2 | 0.6 | 0.3 | 0.3 |
| Device: one half round's computation | 0.3 | 0.1 | 0.3 | 0.2 | 0.2 |
| Repairs per frame | 0.06 | 0.05 | 0.07 | 0.48 | 0.09 |
| Steady tokens/s | 9.6 | 10.3 | 23.8 | 24.1 | 27.2 |

A device's process accounts for 1 to 3 ms of a round of 13 to 23 ms. The rest is three network hops, the coordinator's
own sending and receiving, and the wait for the last device of the quorum. Halving the batch at 25 requests
therefore shortens a round by only 15%.

## The limit

- **At 25 requests, latency.** A token needs 161 rounds in sequence, and more machines shorten none of the hops.
- **Under load, every device receives the whole input,** about 1.2 MB per token at every n. More coordinators divide
  the replies, but each device's traffic grows with the station's throughput. `codedlm plan` gives the link limits
  with multicast: 63 tokens/s for 14 / 3, from the replies, and 92 for 32 / 6, from the requests. That ratio is 1.46,
  so the target is out of reach for k = 20 even on an ideal gigabit switch. This is computed, not measured.
- The links here were at most 50% utilized, and a machine spent about as much CPU outside `codedlm` as in it, or more.

## What was tried

| Change | Result | Kept |
|---|---|---|
| Relay count from the square root of the recipients: 5 instead of 3 at n = 32 | 24.1 to 27.2 tokens/s at 96 requests, and a fifth of the repairs. No change at 25. One run each | Yes |
| 6 relays, before lanes were automatic, n = 32, 96 requests | 17.6 to 24.9 with one lane of 16 rows; 29.2 to 28.4 with three lanes. So the gain needs large frames | |
| 5 or 6 relays at n = 14 | From 14% worse to 5% better with frames of up to 11 rows, 23% better with 32 rows, and 40 to 80% more coordinator traffic | No |
| k = 10 at n = 32, so that a round uses about half of the devices | A third less traffic per device, but only 1.33 to 1.39 times the 14-device rate, and 1.5 GB per device. So the devices' links are not the limit on this network | An operator's choice |
| No half rounds, 96 requests, 5 relays | 27.2 to 31.3 at n = 32, and 25.1 to 28.2 at n = 14: fewer messages | No; computation is not cheap on boards |
| `min_lane_row_count = 4` | 10.0 to 12.1 at n = 14 and 25 requests; no gain in the other three cases | No |
| Devices with 1 core, n = 32, three lanes | 7.5 at 25 requests, against 13.0 with 2 cores: the tunnel competes with the device | |

### Links capped at 200 Mbit/s

I expected a lower cap to make the links the limit, with the tunnels idle. It did, but it measured the fallback and not
the relays. One run each of 96 x 8 tokens, on the traced build:

| Devices, relays | 14, 3 | 32, 3 | 32, 5 |
|---|---|---|---|
| Steady tokens/s | 4.8 | 6.7 | 7.3 |
| Copies that the coordinator sent per frame, and its recipients | 10.4 of 13.7 | 16.3 of 30 | 15.9 of 30 |
| Whole frames repaired, per frame | 0.5 | 3.0 | 2.4 |

The ratio is 1.52, but only because both stations saturate their coordinators' uplinks with copies. Devices
ask for repairs after a fixed 10 ms, which is now shorter than one frame's transmission. Each repair adds to the queue,
and three in a row put the device on unicast. This was not fixed: a longer timeout would let a tampered relay delay its
targets ([request-fan-out.md](request-fan-out.md#on-capped-links)).

## Earlier measurements

About commit bfc1564, with one lane and 3 relays; 24 output tokens, 1-core devices and 4-core coordinators. Steady
tokens/s, and all 46,518 tokens equal the reference.

| Devices | 14 | 24 | 32 |
|---|---|---|---|
| 25 requests | 12.0, 12.0 | 12.3, 12.0 | 10.8, 11.4 |
| 96 requests | 17.7, 16.7 | 18.3, 17.7 | 18.3, 17.9 |
| `use_relays = false`, 25 / 96 requests | 12.2 / 15.4 | 12.4 / 15.9 | 11.9 / 15.3 |
| MB per output token at 25 requests, relays / unicast | 8.4 / 22.2 | 8.5 / 35.3 | 8.5 / 42.9 |
| 4-core devices, 25 / 96 requests | 10.5 / 16.8 | | 12.3 / 18.8 |
| 4-core devices, 96 requests, three lanes | 32.0 | | 30.9 |
| Largest device RSS, MB | 1,209 | 601 | 607 |

- I had guessed that the 1-core devices' network path limited one lane. It did not: 4 cores were no faster.
- Unicast was limited by the coordinators' uplinks, at 74 to 81% utilization. All three stations have about 5 devices
  per coordinator, and so had the same throughput.
- `codedlm_device_bytes_sent_total` gave 4.1 MB per token at 32 devices and 96 requests, and the interfaces 9.0 MB.
  The counter omitted the transport's repairs.
