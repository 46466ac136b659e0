# Prompts beside answers

## The problem

One prompt of 1,000 tokens ran at 55 tokens/s on Zen 3, on links that allow 98, and 22 to 28% of its rounds were hedged. With [riding rows](merged-lanes.md), a burst
gained no more than its decoding had. I did not know which resource bound either.

## The method

A throw-away program ran the product's three engines and 14 devices on one core, in virtual time. Each task was charged its CPU time, scaled to a Zen 3. Products were charged 120 GMAC/s and 10 GB/s,
combined as the root of their squares. Links were gigabit queues, two devices were excluded, and each stalled 0.8 times a second for 50 to 500 ms. The model had 16 layers of `13b`, or for bursts 20 layers at a quarter
of the width, with all rates scaled to match. It gave 57 to 61 tokens/s for the prompt with 21 to 24% hedged, and 41 for 25 answers, as real stations do.

**Figures marked "simulated" are single runs of that program, converted to 40 layers.** Equal settings differ by about 3%. It has no store, no balancer and no CPU caches of separate boards, and its tokens were compared only between settings.

## The rooflines of a prompt

| Resource | Tokens/s |
|---|---|
| Three links, at 3.6 MB a token | 98 |
| Three owners, simulated | 82 to 97 |
| The kernels of 12 devices, at 128 GMAC/s | 122 |
| The devices with their messages, Rice codes and packing, simulated | 87 |
| **The same, less the 18% of their time in which they stall** | **71** |

| Simulated tokens/s | Without stalls | With stalls |
|---|---|---|
| Three independent prompts | 84 | 66 |
| One spread prompt, 16 layers | 73 | 58 |

**The devices bind, and not the links.** The hedges are the stalls: twelve devices stall ten times a second, and each stall hedges about seven running rounds. Without stalls, 2 to 3% are hedged. The hedges repeat only 3 to 4% of the products.
A spread pass loses the rest while its slices start and end one layer apart, which is a smaller part of 40 layers. The last layer already computed only keys and values for rows that give no token.

On an idle Zen 3 without stalls, these settings alternated on prompts of 384 tokens:

| Setting | Tokens/s |
|---|---|
| As before | 70.9, 70.7, 71.2 |
| Replies and input frames four times as large | 73.0, 74.6, 71.2 |
| Device steps three times as long | 72.7, 72.9, 75.8 |
| No wavefront in bulk rounds | 71.8, 69.2, 73.7 |
| 32 packed inputs on a device, in place of 8 | 71.8, 72.5, 70.8 |
| Bulk rounds in the order of their arrival | 72.8, 73.3, 70.3 |
| Six lanes | 73.1, 70.1, 69.7 |
| The five changes before that, together | 69.0, 69.8, 71.4 |

I left the kernels alone. They run at 79% of AVX2's instruction peak for these row counts, and Winograd's inner product needs as many vector operations as they do.

## Where a burst's time went

With the committed settings, no run computed a prompt row twice. The time goes into small batches, because the devices bind and read their shards once for each.

- A riding pass must end within the token gap, so the station has only about 105 rows in flight, in lanes of 16.
- An owner whose prompts wait for a peer's prefix, or are done, decodes its few answers at full speed. One row costs the devices as much as eight. With five answers it also computed no slices.
- A question on another owner's prefix fetched that prefix in each pass, in one lane, while the same blocks were fetched again to become resident.
- Each new answer got a pass of its own, and took its owner out of the merge.

## Options

Simulated rows per second of prompts and answers together, with 12 answers and prompts on every owner:

| Design | Rows/s |
|---|---|
| Riding, up to 1.6 s a pass | 52 |
| The same with tiles by the devices' backlogs, more lanes, or larger replies | 52 to 53 |
| The same in merged lanes, or with backlogs, in two runs in which owners also computed 31-row slices | 46, 47 |
| Bulk passes of 128 rows, beside two merged lanes of answers | 49 |
| **The same beside one merged lane** | **57** |
| The same with a pause between answer passes | 54 |
| Riding in one lane, and a second prompt in a bulk pass | 60 |
| No answers | 63 |

The design with a second prompt needs two prompts on every owner, and cannot use slices, so I did not pursue it. Moving unstarted prompts to an idle owner gained 1 to 3%, which is noise.

**The gain of riding alone** was measured in a steady state: 24 answers, and a question of 80 to 180 tokens every 7 s. All figures are simulated.

| Design | Rows/s | First token of the 130-token questions, s | Largest gap, s |
|---|---|---|---|
| Riding | 44.6 | 7.7 | 2.1 |
| No riding: bulk passes of 31 rows | 45.1 | 10.9 | 1.5 |
| Bulk passes of 128 rows, and one merged lane | 47.7 | 7.5 | 1.7 |
| **The same with slices on every coordinator** | **48.4** | **4.1** | **1.4** |

Riding gains nothing, so 5dd48b34 removes it, with its estimate of a row's time and the limit of five answers for helping. Only a prompt's last row still joins the answers.

## Each change alone

A simulated burst of 25 full questions, until its last first token. An answer token that is computed by then saves about 15 ms later, which the last column subtracts.

| Design | Last first token, s | Answer tokens by then | Net, s |
|---|---|---|---|
| Riding | 122 | 1,154 | 105 |
| **Everything** | **101** | **835** | **88** |
| With two merged lanes | 110 | 990 | 95 |
| With the last row in the prompt's pass | 109 | 977 | 94 |
| Without waiting for blocks to become resident | 104 | 885 | 91 |
| Without the limit of one lane while an answer pass is late | 100 | 728 | 89 |

These bursts ran on an idle Zen 3, with 40 layers, gigabit links, two liars and stalls, and without the reboot. They were cancelled after the last first token, and their tokens were not compared with the reference. Each computed 4,698 prompt rows.

| Version | First token: median, last, s | Answer tokens by then | Gap: p50, p99, largest, s |
|---|---|---|---|
| d43986f3, with riding | 60, 132 | 1,175 | 1.42, 2.03, 2.37 |
| This design | 63, 101 | 932 | 0.94, 1.75, 2.10 |
| The same with large frames, without the wavefront in bulk rounds, and without the limit | 52, 90 | 684 | 1.22, 2.55, 3.43 |

The limit stays, because the gap is worth more than those seconds. Each row is one run, and the host withheld 14 CPU seconds from the call that had the first. These three ran on another Zen 3 host, with 5dd48b34 and its disk cache:

| Setting | First token: median, last, s | Answer tokens by then | Gap: p50, p99, largest, s |
|---|---|---|---|
| As committed | 74, 115 | 932 | 1.13, 1.93, 2.12 |
| Bulk replies and input frames four times as large | 71, 115 | 921 | 1.28, 1.85, 4.07 |
| The same with device steps three times as long, and a target of 1.12 s | 64, 98 | 657 | 1.42, 2.24, 2.29 |

Large frames had gained 4% in the simulation, and gained nothing here. I did not find the cause of that run's gap of 4 s, or of the 30 prompt rows that it computed twice. Long steps give the prompts more of the devices' time, and the answers'
gaps then exceed their target, because an owner limits only its own lanes. Neither setting is used. The first table's 101 s and this one's 115 s differ in host and commit, so the gain against riding rests on one pair of runs and the simulation.

The rest of a burst is 400 passes after its last prompt. A pass costs a fixed time plus a time for each row, so no order of those rows shortens it: an early answer that pauses for a late one only moves its rows to later passes.

## Follow-ups

Fetching a cached position takes about a fiftieth of the bytes of computing it, so the assigner adds that fraction to the work of an owner that has not answered the prompt's start recently. It decides among equally loaded owners, which is the
usual case of one user. A context of 4,000 tokens is about 250 MB of replies. This has a test, but was not timed.
