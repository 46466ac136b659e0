# Long round trips

The problem: on 17 virtual machines about 2 ms apart, f55305d decoded 25 answers only 1.2 times as fast as b24739b, a
burst's p99 was 1.07 times better, and a coordinator's failure added up to 3.9 s to a token gap. The limit for that is 3 s.

## Method

Two groups of 17 machines, A and B, ran at the same time. Each machine had 4 vCPUs (AMD EPYC, family 26), a cap of 1,000 Mbit/s, an MTU of 60,000 and no
multicast. The shortest round trips were 1.2 to 3 ms. Traffic passes through a user-space tunnel, which took 70% of a core on
an owner. The model was `13b` at 5 bits, with two excluded liars and stalls.

The hosts are shared. We saw 12% of steal time, and one owner's speed changed by 25% within two minutes. Temporary switches therefore
alternated the variants in windows of 0.5 to 7 s, within runs of 35 to 135 s. Rates are the sums of the three owners' accepted rows.
Compare figures only within a row of the tables, and take differences below 5% for noise.

## Where a round's time goes

With 8 answers in one lane, the first reply came 4.6 ms after the last input, the median device finished after 7.0 ms, the last
after 9.0 ms, and the round was accepted after 9.7 ms. Hedges, in 4% of the rounds, account for the last step. A hedge waits for the silence
limit, which the jitter had raised to 8 ms. The processors were half idle. A pass took about 0.7 s plus 0.09 s per row, because
each row's input goes to every device separately.

## Answers

| Change | Tokens/s without | With | Kept |
|---|---|---|---|
| 2 lanes for 8 answers | 13.7 | 14.8 | Yes |
| 4 lanes | 13.7 | 15.3 | At first |
| 8 lanes | 13.7 | 10.5 | No |
| A spare share for each tile, with 4 lanes | 14.8 | 16.5 | Yes |
| Two spare shares | 14.8 | 15.7 | No |
| Exactly k + 1 devices, with the spare | 12.4 | 12.9 | Yes |
| Then no preference for plain shards | 12.9 | 13.4 | Yes |
| Or counting a device as late if the round ends without any reply from it | 12.9 | 14.3 | Yes |
| Or only raising that device's cost | 12.9 | 13.9 | No |
| With all that is kept: 4 lanes in place of 1 | 15.2 | 15.3 | No |
| The same with lanes of at least 3 rows | 15.2 | 16.3 | Yes |
| The same for 9 answers in all, with lanes of 1 row | 8.2 | 7.6 | No |
| One answer: the spare share; then exactly k + 1 devices | 0.89 | 1.03; 1.16 | Yes |
| One answer: a second spare | 1.36 | 1.44 | No |
| One input frame per round, in place of 4.4 | 14.2 | 13.8 | No |
| One reply frame per device, in place of 3.4 | 14.2 | 14.0 | No |
| Both | 14.2 | 13.5 | No |
| No keep-alives and no silence limit | 13.5 | 12.3 | No |
| No pacing, with 4 lanes | 14.8 | 15.0 | No |
| A silence limit of 2 ms; of 4 ms | 14.8 | 13.6; 15.5 | No: the spare hides more stalls |
| Relays for the inputs, with 4 lanes | 15.3 | 12.9 | No |
| CUBIC in place of BBR; no tail loss probes | 14.5 | 13.8; 15.1 | No |
| One thread on each device | 14.5 | 13.5 | No |
| Checks on the engine's thread, in two runs | 14.8 and 15.3 | 15.7 and 15.7 | No |

We expected the tunnel's cost per packet to bind, as it did on machines of one core. It does not with four: a quarter of the packets gave
nothing. We also took four lanes for the main gain. Most of that gain disappears beside the spare share, since each lane's rounds draw stalls of their own.

A spare share hides a stall from the silence limit, because the round ends first. The stalled device then uses up the spare for
its whole stall, and the next stall is hedged. That is why such a device now counts as late.

## Prompts

Prompts alone ran at 52 rows/s. Direct inputs gave 29, one input frame 45, and frames of 50 KB 50. Longer replies and no preference
for plain shards gave 54 each. None was kept.

During the first wave of `peak`:

| Variant | Prompt rows/s | Answer tokens/s |
|---|---|---|
| Prompts pause from a token gap of 1.8 s, as on a switch | 26 | 5.3 |
| From 2.4 s | 38 | 2.7 |
| Never | 40 | 2.6 |
| Never, and no pass has lanes of fewer than 16 rows | 50 | 2.8 |

An answer's pass takes 1.4 s here after its wait of 1 s, so prompts paused in every pass. The pause now starts 500 excess round
trips later, and answers take further lanes only outside a burst.

## Failover

The load is the full `peak`. The coordinator is killed, or it and its etcd member run for 6 ms in every 100 ms. It returns after 18 s.
Each cell is the largest gap in the 17 s after the fault, less the median gap in the 15 s before it. A star marks a fault during the
first wave's prompts, where the gaps were longer already.

| Version | Leader killed | Follower killed | Leader slowed | Follower slowed |
|---|---|---|---|---|
| f55305d | 3.9* | 3.1 | 3.8 | 3.0 |
| The gains above, and copies on the standby | 2.7* | 1.5 | 2.3 | 2.2 |
| And the prompts' pause from 1.8 s | 0.8* | | 2.3*, 2.4* | 2.5 |
| And priority for the failed owner's answers | 1.7*, 2.1 | 2.3 | 1.7*, 2.8 | 1.4* |
| And later pauses, and no move during the copying | 2.2*, 2.2 | 1.7 | 2.6, 2.2 | 1.8 |
| 8e46913: and an early round trip, and spaced moves | 1.3 | 2.2 | 2.8 | |

The logs show the move 0.27 s after a follower's kill, 0.66 s after the leader's, and 1.1 s after a coordinator is slowed. In the
worst case the old owner had nearly finished a pass, so the added time is that delay plus the first pass on the new owner. Three things made that pass slow.

- **Coded attention** adds 80 sequential rounds to the 161, and the pass took 2.1 to 3.8 s. The standby now copies the blocks in advance. It asks the owner,
  and not the devices, because evidence against a device needs the tokens, which a standby lacks. It asks for each block, because an owner
  that pushed them would send a shared prefix again for every request. The copies take only what the standby's own sessions leave of its resident
  budget, so with 25 contexts of 4,000 tokens a takeover still uses coded attention. That case was not measured here.
- **The new owner's own answers** shared its link. In one trace, 6 answers needed 2.8 s beside 13 others, and 5 answers 1.2 s on an idle owner. The others now pause.
- **Answers moved back to a restarted coordinator** 3 to 5 s after its start, before it had their blocks, with gaps of up to 5.5 s. Making them
  wait for the copies changed nothing at first: the gaps were 5.8 and 5.6 s, because the round trip was unknown for the first 5 s. The first window now has 8 pings. A
  coordinator that had only been slow gave 4.8 s too, with a move every 0.4 s and three pipelines for them. A move now also waits for the previous one's first token.
  The largest gaps after a return were then 3.6, 2.7 and 2.6 s.

A slowed leader has the least margin. In the last run, its slowest answer resumed 3.7 s after the fault, but had lost only 0.3 s of a pass. At the end of a pass that fault
would add about 3.7 s. The next section traces that case.

## Failover, traced

Group C had the same kind of machines. Temporary log lines gave every commit, pass and late timer. The load was `peak` with seed 841111, cancelled after the last fault.
A coordinator failed every 36 s, for 18 s, so most faults met a station that was still moving answers back. *Next* is the time from the fault until
every answer has its next token, which bounds the added gap at any phase of a pass. All 36,252 tokens of these runs equal the reference.

| Step after a leader is slowed | At d6595d2 | Change |
|---|---|---|
| Detection | 1.05 to 1.1 s | Four stalls within 0.5 s suffice: 0.45 to 0.65 s, once 0.83 s |
| Each commit through the slow leader; the move and the tokens are two | 0.16 to 0.2 s | It transfers the leadership: 0.01 to 0.09 s. A move that meets the transfer is repeated, and loses up to 0.2 s |
| The first pass with all blocks resident | 0.8 to 1.3 s, once 2.0 s | See the runs |
| The same with one coded block; with many, 18 s after the standby's restart | 1.4 to 1.6 s; 2.3 s | A standby copies from both owners, a block every 0.2 s from each |

We had suspected the slow commits, but they were the smallest part. L is the leader and F a follower; a star marks the first wave of prompts.

| Run and what it adds | Next, s | Added to the gap, s |
|---|---|---|
| 1. The transfer alone, except in the last fault | Slowed L 2.6, 3.2, 3.5, 4.9; killed L 2.3 | 2.4, 2.5, 3.2, 2.6; 2.1 |
| 2. Fast detection and copies; only a pass in its first third pauses | Slowed L 2.9*, 3.3*, 1.6*, 3.7, 3.3, 2.1, 3.3; killed L 5.1*, 1.9, 2.8; slowed F 2.2*; killed F 3.5 | Up to 2.9 |
| 3. One pass for all answers; no standby traffic or prompts beside it | Slowed L 2.1*, 3.1*, 2.4, 2.4, 2.4, 2.2, 2.3; killed L 3.3*, 2.2, 1.9; slowed F 2.1; killed F 1.9 | Up to 3.1*, and 2.3 otherwise |
| 4. 0134acf: lanes for that pass in a burst, and a longer pause of prompts | Slowed L 3.4*, 2.7*, 2.4, 5.5, 3.3, 4.0, 2.1; killed L 2.3*, 2.2, 2.3; slowed F 3.2, 2.2; killed F 2.0, 1.7 | 4.6, 3.2, and up to 2.7 otherwise |
| 5. 024e18d: the first three windows below | Slowed L 2.3*, 2.3, 5.9, 2.5, 2.6, 2.4, 2.6, 2.2; killed L 2.5*, 2.2, 2.7; slowed F 1.9; killed F 1.9 | 6.1, 5.0, and up to 2.1 otherwise |
| 6. 348dbe4: the last two windows. Prompts cut to a fifth, seed 841102, a fault of 10 s every 25 s | Slowed L 2.1, 1.8, 2.1, 2.0, 2.1, 1.8, 1.9; killed L 2.3, 2.6, 1.9; slowed F 2.1; killed F 1.5 | Up to 2.0 |

Run 1 was meant to have no transfer, but its switch had no effect on the first call in each process. In its last fault, two commits and a late answer gave the 4.9 s.

Priority for the failed owner's answers was the wrong design. After their first pass, their second one ran beside the paused pass, and both needed 2 s, so the
other answers had gaps above 4 s. Letting an older pass continue (run 2) did not help. One pass of 11 to 15 rows takes 1.1 to 1.8 s, and one of 23 rows 2.0 s, so the owner now abandons
its passes and starts one for all. That replaces the pausing. Lanes of 2 rows for 4 or 5 answers gave 14.8 tokens/s against 14.4, lanes of 1 row 12.4, and relays 12.5.

Each remaining outlier was one answer in a short window, except the last:

| Window | Cost | Change |
|---|---|---|
| Its standby changed 0.06 s before the fault | Recomputed; next after 5.5 s | The previous standby is the first choice for 1.5 s |
| Its last pass sealed a block | It waited 0.8 s for the slow owner, and then ran alone; 3.3 s | Up to 16 rows are computed without a lookup |
| The balancer moved it at the end of the first pass | 4.0 s | An owner gives up no answer during that pass |
| It moved to the failing owner 0.06 s before the fault (run 5) | Recomputed; 5.9 s | A former owner keeps the open block for 3 s |
| The balancer and the assigner undid each other's standby ten times a second (run 5) | A gap of 6.8 s. Each change fails a concurrent commit of that owner's tokens | The balancer prepares no move to a target that has its share of the standbys |

The last two changes were measured only in run 6, which may not have met their windows, and the last has no test of its own.

No healthy coordinator reported itself as impaired. In 42 minutes of runs 1 to 5, their 10 ms timers were over 40 ms late three times, by at most 74 ms.
A standby that computes before the move is committed would save up to 0.6 s after the leader's kill. We did not build it, because a partitioned standby would compute duplicates.

## One quantity in place of a mode

Every rule follows the part of the round trip above 0.75 ms, so none applies through one switch, where these changes were not timed.
Two lanes for 8 answers are [known](speed.md) to lose there. We measured only round trips of 1.2 to 3 ms, so the rules between 0.75 and 1.2 ms are interpolated.

## Against b24739b

Both stations ran on the same machines, and the one without load stayed idle. Each cell is the new version, then b24739b. The bursts have 80 tokens per answer
and a fifth of the prompts' lengths. Seed 730211 is the first two rows' and the last of the third row; the other two seeds were new to 77b6231.

| Version | Group | 25 answers, tokens/s | One answer | Prompt rows/s | Burst p99, s | Its largest gap, s |
|---|---|---|---|---|---|---|
| f55305d | A | 13.9, 11.5 | 1.26, 0.81 | 45, 40 | 191, 206 | 5.1, 8.1 |
| Four lanes and the spare share | B | 15.9, 11.1; 15.7, 11.4 | 1.43, 0.78 | | 178, 233 | 5.8, 8.5 |
| 77b6231 | B | | | | 170, 209; 157, 185; 142, 191 | 3.9, 7.8; 5.4, 8.9; 3.2, 6.3 |
| cc5acc5 | A | 14.3, 10.0; 17.3, 12.4; 14.2, 11.0 | 1.53, 0.86; 1.44, 0.95; 1.22, 0.97 | 43, 40; 43, 43; 38, 42 | | |

The target was 1.3 times for 25 answers and for the burst. The answers give 1.44, 1.39 and 1.29. The burst gives 1.23, 1.18 and 1.34, which
is a miss. Its prompts take 38 to 52 s in both versions, and the slowest owner's last answer then needs 80 passes. Prompts
would have to get faster, as the next section examines.

Later runs had the seeds 841101 to 841103, and the tokens of both versions equal the reference.

| Version | Group | Burst p99, s | Ratio | Last first token, s | Tokens/s while all 25 run | Largest gap, s |
|---|---|---|---|---|---|---|
| d6595d2, with log lines | C | 142, 203 | 1.43 | 40, 43 | | |
| e4410b6 | D | 148, 173; 144, 189; 131, 169 | 1.17, 1.31, 1.30 | 42, 41; 37, 36; 30, 27 | 19.5, 15.5; 19.5, 13.3; 20.2, 14.4 | 4.6, 7.2; 3.3, 6.0; 3.2, 4.8 |

One pair of the four still misses 1.3. In two of three runs of 25 short answers on D, a third of the answers ended 11 and 15 s after the others. We did not trace that.

## What limits prompts

The 43 rows/s were not a rate limit. They are 6 prompts until the last one ends, when two owners may be idle. With 15 prompts outstanding, group C computed 61 to 67 rows/s.

| Resource under prompts | Use |
|---|---|
| A coordinator's link | 540 to 630 Mbit/s in, 460 to 510 out; 3.5 MB of replies and 3 copies of 0.85 MB of input per row |
| A device's link, with its relaying | 300 to 410 Mbit/s in, 310 to 440 out |
| CPU of a coordinator, in cores | 1.4 to 1.9 of 4: the tunnel 0.5 to 0.6, the engine's thread 0.2 to 0.3 |
| CPU of a device | 1.6 to 2.0 of 4: its main thread 0.5, the tunnel 0.4; up to 0.5 stolen |
| Repairs of datagrams | Under 1% of the messages |

No resource is full. An owner has 128 rows in flight, in four rounds of 5.3 ms of link time each. The median device ends a round after 26 ms, and the round ends after
35 ms, with a hedge in 13% of them. The rows in flight and that latency set the rate, and the links would allow about 100 rows/s.

| Variant, in alternating windows | Rows/s | Without it |
|---|---|---|
| A spare share; with whole shares; whole shares alone | 65, 63, 61 | 61 |
| 4 relays; 6 relays | 63, 56 | 61 |
| No pacing; replies 8 ms earlier; no parity datagrams | 61, 63, 63 | 61 |
| Input frames of 58 KB; one frame; 58 KB without pacing and with 4 relays | 57, 55, 58 | 61 |
| Four times the silence limit | 56 | 61 |
| 8 lanes of 16 rows | 66 | 67 |
| A spare share and 4 relays | 70 | 67 |
| 8 lanes of 32 rows | 75 | 67 |

None was kept. Twice the rows gain 12%, but double a round's latency and a pass's memory. Prompts are 28% of a short burst, which would gain 3%.
The rest is 75 passes of the slowest owner: in one burst the owners' passes took 1.0, 1.2 and 1.3 s, and the answers ended between 105 and 142 s.
The balancer ignores differences of up to 25%, and we did not try a lower threshold.
