# The main job on 17 separate machines

The question: does `13b` run the main job when every node has only one core, 4 GiB and a gigabit link of its own?
It does, with every token correct and at most 1.5 GB per machine. The speed is that of the virtual network.

## Set-up

- 17 virtual machines, each with 1 vCPU (AMD EPYC, family 26, AVX-512 VNNI), 4 GiB, and a cap of 1,000 Mbit/s each
  way. The hosts are shared, and processor speeds vary between machines. None is a real board.
- The network has no multicast, so requests go through relays. Traffic passes through a user-space tunnel that
  shares the machine's one core. The MTU is 60,000, and the idle round trip 2 to 3.5 ms.
- `13b`, seed 1, default configuration, blank devices. The clients ran on another machine:
  `scripts/load generate burst --no-faults --seed SEED`, then `scripts/load run --url`. That is 25 simultaneous
  requests with 400-token answers, and not the 100 requests of `peak`.
- The faults were applied on the machines. Devices 3 (`off_by_one`) and 9 (`random_in_range`) lie in every round.
  Every device stalls for 50 to 500 ms in 1 round of 1,000. Device 5's process is killed at 30% of the tokens and
  restarted at 50%.

## Results

Each column is one run, and the seeds give different prompt lengths. The first run predates lanes for prefill, and had
shorter answers and two `random_in_range` liars.

| Commit, seed | 9f9e7b5, 3784 | 306999d, 482913 | b268ffc, 771604 |
|---|---|---|---|
| Answer tokens | 150 | 400 | 400 |
| Prompt tokens, and those computed | 13,322 and 6,191 | 21,630 and 6,633 | 12,971 and 5,259 |
| Completion p50 / p99, s | 546 / 577 | 1,255 / 1,329 | 1,117 / 1,156 |
| First token p50 / p99, s | 144 / 300 | 199 / 409 | 142 / 317 |
| Token gap p50 / p99 / max, s | 1.8 / 17.9 / 19.2 | 2.3 / 8.6 / 9.6 | 2.2 / 7.6 / 8.9 |
| Tokens/s, whole run | 6.5 | 7.5 | 8.7 |
| Tokens/s while all 25 decode | 13.8 | 10.7 | 11.4 |
| The same before / during / after device 5's absence | | 10.9 / 11.2 / 10.4 | 12.4 / 11.3 / 11.1 |
| MB per computed token | 9.1 | 8.8 | 8.7 |

In every run, all 25 requests completed, every token equals the reference, and exactly devices 3 and 9 were excluded.
In the last two, no token was recomputed, no other process ended, and 0.2% of the rounds were hedged.

Decoding was slower in the later runs than in the first. They had other machines and longer contexts, and the versions
were not alternated, so the cause is unknown.

## Each machine

From `/proc`, every 5 s. CPU cells are prefill / decode: before and after the last first token. Machine CPU includes the
tunnel; steal is the time for which the host did not run the vCPU. Link rates are for decoding.

Commit b268ffc:

| Machine | Machine CPU, % | `codedlm` CPU, % | Steal, % | Received / sent, Mbit/s | Peak RSS + etcd, MB |
|---|---|---|---|---|---|
| coordinator 0 | 67 / 59 | 20 / 17 | 18 / 1 | 162 / 141 | 1,242 + 67 |
| coordinator 1 | 72 / 64 | 23 / 20 | 16 / 5 | 134 / 116 | 1,220 + 69 |
| coordinator 2 | 76 / 63 | 23 / 19 | 20 / 3 | 147 / 127 | 1,223 + 71 |
| device 0 | 51 / 41 | 23 / 17 | 1 / 2 | 105 / 114 | 1,353 |
| device 1 | 55 / 44 | 25 / 19 | 2 / 0 | 108 / 116 | 1,349 |
| device 2 | 55 / 47 | 25 / 21 | 8 / 2 | 106 / 112 | 1,338 |
| device 3, liar | 6 / 6 | 1 / 1 | 1 / 0 | 0 / 0 | 1,151 |
| device 4 | 52 / 42 | 24 / 18 | 1 / 1 | 107 / 117 | 1,348 |
| device 5, rebooted | 56 / 38 | 25 / 17 | 5 / 2 | 82 / 82 | 1,336 |
| device 6 | 61 / 48 | 28 / 21 | 6 / 1 | 107 / 113 | 1,341 |
| device 7 | 55 / 49 | 24 / 21 | 3 / 1 | 108 / 111 | 1,341 |
| device 8 | 53 / 46 | 24 / 20 | 2 / 2 | 104 / 107 | 1,344 |
| device 9, liar | 7 / 8 | 1 / 1 | 2 / 2 | 0 / 0 | 1,159 |
| device 10 | 45 / 37 | 20 / 16 | 1 / 0 | 106 / 119 | 1,355 |
| device 11 | 52 / 39 | 23 / 16 | 2 / 3 | 109 / 116 | 1,349 |
| device 12 | 44 / 40 | 19 / 16 | 16 / 20 | 79 / 66 | 1,351 |
| device 13 | 50 / 41 | 22 / 17 | 3 / 1 | 109 / 117 | 1,351 |

Commit 306999d:

| Machine | Machine CPU, % | `codedlm` CPU, % | Steal, % | Received / sent, Mbit/s | Peak RSS + etcd, MB |
|---|---|---|---|---|---|
| coordinator 0 | 70 / 57 | 21 / 16 | 24 / 6 | 151 / 131 | 1,258 + 68 |
| coordinator 1 | 75 / 68 | 24 / 21 | 21 / 4 | 133 / 114 | 1,400 + 68 |
| coordinator 2 | 71 / 67 | 22 / 20 | 17 / 5 | 133 / 116 | 1,346 + 70 |
| device 0 | 51 / 42 | 22 / 18 | 5 / 1 | 103 / 114 | 1,372 |
| device 1 | 66 / 48 | 33 / 23 | 8 / 2 | 107 / 105 | 1,372 |
| device 2 | 49 / 37 | 21 / 15 | 1 / 1 | 106 / 117 | 1,358 |
| device 3, liar | 6 / 7 | 1 / 1 | 1 / 1 | 0 / 0 | 1,151 |
| device 4 | 53 / 42 | 24 / 18 | 3 / 1 | 104 / 114 | 1,371 |
| device 5, rebooted | 51 / 38 | 23 / 17 | 3 / 2 | 81 / 80 | 1,353 |
| device 6 | 54 / 46 | 23 / 20 | 4 / 2 | 104 / 105 | 1,356 |
| device 7 | 56 / 45 | 24 / 19 | 3 / 1 | 107 / 109 | 1,357 |
| device 8 | 54 / 44 | 24 / 18 | 4 / 2 | 102 / 106 | 1,366 |
| device 9, liar | 7 / 8 | 1 / 1 | 1 / 2 | 0 / 0 | 1,160 |
| device 10 | 48 / 38 | 21 / 16 | 1 / 1 | 104 / 115 | 1,375 |
| device 11 | 51 / 44 | 22 / 18 | 2 / 6 | 107 / 108 | 1,368 |
| device 12 | 53 / 43 | 24 / 19 | 1 / 0 | 104 / 113 | 1,369 |
| device 13 | 51 / 43 | 22 / 17 | 4 / 4 | 106 / 107 | 1,373 |

## The limit

Neither the links, at most 16% utilized while decoding, nor `codedlm`, at most a third of a core, is the limit. A token
needs 161 rounds in sequence, and a round takes about 14 ms on this network. Devices compute for under 1 ms of that
([larger-stations.md](larger-stations.md#where-a-rounds-time-goes)). On a coordinator, the tunnel and the kernel use
twice as much CPU as `codedlm`. These runs therefore show the memory use and the correctness on separate machines, and
do not predict the speed on a real switch.

## Streamed rounds, and 14 machines

The same set-up, with seed 604417, on three different groups of machines. Every token equals the reference, and exactly
the two liars were excluded.

| Version | 3606959, 4 bits, 17 machines | 4c8fee3, 5 bits, 17 machines | 4c8fee3, 5 bits, 14 machines |
|---|---|---|---|
| Completion p50 / p99, s | 1,095 / 1,146 | 1,478 / 1,686 | 1,387 / 1,496 |
| First token p50 / p99, s | 171 / 324 | 337 / 649 | 265 / 467 |
| Token gap p50 / p99 / max, s | 2.1 / 7.1 / 7.9 | 2.7 / 5.2 / 14.9 | 2.6 / 6.0 / 13.5 |
| Prompt tokens computed | 6,542 | 7,862 | 6,535 |
| MB per computed token | 8.7 | 6.6 | 6.5 |

The new version is slower here. One device's machine vanished during its run on 17, and it computed some prefixes twice,
which 344f9c8 fixed. On the same machines, both versions then decoded 25 answers at 12.5 and 11.2 tokens/s, so the
groups also differ. The largest gaps are not explained. [streamed-rounds.md](streamed-rounds.md#against-3606959) has what was tried.
