# The station on 14 machines of 4 GiB, with power losses

**The question.** Does the default station of 3 coordinators and 11 devices keep its promises under the main job, with power losses that drop unsynced writes, long contexts and a re-encoding?
One machine cannot answer that: it has no memory limit with its own page cache for each node, and a kill keeps unsynced writes.

**The answer.** No token was wrong, no request was lost or refused, and no process ended by itself. One bug showed: [shard writes blocked the witnesses](bugs/shard-writes-block-witness.md). The first two runs were stopped before all answers had ended.

An independent tester of the limits (a model) ran commit 0813c3b3 on 14 virtual machines with one AMD EPYC core (family 25), 4.18 GB and no swap. A further machine ran the clients and `codedlm reference`.
The links were uncapped, without multicast, and had round trips of 1.3 to 2.7 ms. The speeds say nothing about real boards. Devices 3 (`off_by_one`) and 9 (`random_in_range`) lied in every round, and stalled in 1 of 1,000.
Each node ran in a restart loop, with default settings. The clients' raw records of runs 2 and 3 are lost, so their figures come from the clients' reports.

## 1. The main job

5-bit `13b` with 40 layers, 25 users with distinct prompts of 150 to 350 tokens, and answers of 400. From blank disks, the devices were ready after 140 s. Both liars were excluded within 3 s of the submissions.

| Minute | Event | Effect |
|---|---|---|
| 2 | Device 5 loses power for 40 s | The largest gap is 4.1 s, and the median 2.8 s. It is ready 14 s after its start |
| 5 | The leader loses power for 45 s | The largest gap is 11.0 s, and the median 3.6 s |
| 7 | All 14 lose power, and their disks are then capped at 40 MiB/s | The store returns after 26 s, and the devices after 66 s. All 18 started answers resume from saved blocks, with gaps of up to 180 s. Two blocks are recomputed |
| 9 | Devices 0, 4 and 7 fail for good | Six devices work |
| 19 | A re-encoding to k = 5, with the devices' disks at 10 MiB/s | The weight keys take 200 s. Their reads stall etcd for 3 s, and all three coordinators drop their working engines early. Four devices [read their old shards](bugs/obsolete-shards-are-read-whole.md) for 160 s |
| 23 to 29 | Coordinator 2 has no power | For 3 minutes, all 38 submissions get 503 |
| 29 | Answers run again | The cache is recomputed at about 14 tokens/s, so the tester cancels 22 answers |

Three answers completed, in 1,903 to 2,038 s. All 7,539 generated tokens, of the job's 10,000, equal the reference, and both evidence files verify.
The first token took 204 s at the median and at most 851 s. Gaps had a median of 2.6 s, a p99 of 6.8 s and a maximum of 697 s.
Peak memory was 919 MB and 61 MB for etcd on a coordinator, and on a device 1,875 MB at k = 6 and 2,585 MB at k = 5.

## 2. Long contexts

96,000 prompt tokens of `13b` would have taken two hours, so a random model with its cache and a hidden size of 256 stood in. 25 prompts of about 3,800 tokens were computed, and then submitted again for answers of 250 tokens.

| Event | Effect |
|---|---|
| None | Gaps have a median of 1.4 s, and reach 17 s while blocks are fetched. Coordinator 1 is demoted for 3 s |
| The leader loses power, with all three at their memory budget | The largest gap is 20.4 s |
| Device 5 loses its power and its disk | The largest gap is 2.4 s |
| All lose power, and coordinator 0 stays down for 3.5 minutes | One answer resumes after 58 s, and 13 of 25 after 346 s. Most recompute about 150 tokens. A demotion of 3 s puts all 25 on one owner |

The run was stopped before an answer had completed. All 3,346 tokens equal the reference. A coordinator peaked at 3,439 MB and 72 MB or less for etcd, of a budget of 3,520, and its machine kept 422 MB available.

## 3. Power losses

`tiny` served 25 clients with follow-ups, cancellations, and keys that were created and revoked. Seven minutes had 42 power losses: 33 of one coordinator, all three or all devices, and 9 of all 14 machines.
Of 894 requests, 816 completed and their clients cancelled 78. The largest gap was 33 s. All 25,202 tokens equal the reference, each stored answer starts with its streamed tokens, and all 322 keys had the right state.

[scaled-limits](scaled-limits.md) covers a full device cache, k = 4, 39 sessions and audits, which these runs did not.
