# The independent promise check

## Problem

The simulator and the load tool were written with knowledge of the implementation, so they can share
its blind spots. They also run on one machine, where a killed process keeps its page cache and all
clocks agree. `tools/promise_check/` was written from the promises, the user documentation and the
observed HTTP responses only, and was run against separate machines.

## Design

| Option | Decision |
|---|---|
| Reuse the load tool's client and checks | No: that loses the independence |
| Check while the traffic runs | No: a record can be checked again, and attached to a bug report |
| Inject faults from the tool | No: that ties it to one way of reaching machines. The operator lists what was injected in a file |

```sh
export PYTHONPATH=tools
python3 -m promise_check record DIR --binary build/bin/codedlm --seed 1 --duration-s 180 \
  --url URL0 --url URL1 --url URL2 --api-key-file api-key --ca-file coordinator-ca.pem
python3 -m promise_check check DIR --binary build/bin/codedlm --model MODEL --faults faults.json
```

```json
{"liars": [{"device": 3}, {"device": 9, "must_be_excluded": false}],
 "outages": [{"start_s": 1799220693.9, "end_s": 1799220827.6}],
 "device_fault_intervals": [{"start_s": 1799220651, "end_s": 1799220659, "max_token_gap_s": 2}]}
```

25 clients send prompts with Zipf-distributed prefixes and log-normal lengths; a quarter are
follow-ups. They stream, block, poll, resume on other replicas, cancel, send one idempotency key to
all replicas, and reuse a key with another body. Each replica's status is sampled every second. At the
end, an *audit* reads every acknowledged request from every replica.

| Promise | What the record must show |
|---|---|
| P1 | Every token in any response equals `codedlm reference`, also in cancelled and refused answers. A chosen seed never changes |
| P2 | Event ids count tokens. Whatever a client saw is in the final answer. Text concatenates across resumptions |
| P3 | No 404 after an acknowledgement. Every replica and stream has the same outcome: the full answer, the client's cancellation, or an explicit error |
| P4 | In an outage, a new request gets no token. An open stream gets none after 10 s, and is told of the pause |
| P5 | Only listed liars are excluded, and they stay so. Each exclusion's file can be downloaded at the end, and `codedlm evidence verify` names that device |
| P6 | While only devices fail, within the budget, nothing is refused or reported as paused, and no token gap exceeds 2 s. That limit was set before the first run, below the 3 s ping timeout |
| API | One id per idempotency key, 409 for another body, and no malformed response |

`tests/tools/test_promise_check.py` shows that each promise rejects a doctored record.

## Machines

17 virtual machines with one x86-64 core and 4 GiB each, and one for the clients. The round trip was
about 3 ms, without multicast. A power loss killed the programs without closing their connections, and
dropped unsynced writes. Nodes came from `codedlm init` and `replace`, with HTTPS and the default
timeouts. They ran as plain processes, so the packages and systemd units are not covered.

The model was `tiny`. One coordinator had a resident budget of 0, one 400 kB and one the default (400 kB,
4 MB and the default in the rebuild scenarios). Devices 3 and 9 lied in every scenario, in varying modes
and scopes.

## Scenarios

| Name | Faults, in order |
|---|---|
| power | Power loss of two devices, each coordinator in turn, all three, all devices, then all 17 with one coordinator 16 s late |
| partition | The leader paused for 14 s with its etcd member, then for 12 s without. Five one-way partitions, between coordinators, from devices and from everything. All coordinators cut off from each other |
| degraded | A device with 20% loss. Clocks between 28 years behind and 12 years ahead, with restarts. Disks at 10 to 20 operations a second, with a power loss. 3% loss with reordering everywhere. Power loss of all coordinators, after which one has an empty disk and one is late |
| replace | A liar's machine and a coordinator's machine destroyed and replaced. Then power loss of another coordinator, and of all three with one empty disk |
| outage | 6 honest devices cut off while two colluders start lying. Then 7 cut off for 134 s, past the refusal timeout, with a coordinator's power loss |
| rebuild | 25 prompts of about 3,800 tokens, with device reboots and a liar in repair fetches |
| random | 43 faults drawn about 4 s apart: power losses, pauses, one-way partitions, 4 emptied and 5 rolled-back coordinator disks. The liars alter 1 or 2 rounds in 10,000 |
| combined | One fault of each kind from the first five scenarios, in 6 minutes. Its replacements have new credentials and empty disks, on the same machines |

## Results

Every recording is listed. P4 applies to power, outage and combined; P6 to power, degraded, rebuild and
combined. The clients' read timeout was 20 s, but 4 s in random and 5 s in combined.

| Scenario | Commit | Requests (refused) | Tokens | Result |
|---|---|---|---|---|
| power | 29b3a0c | 220 | 21,625 | passed |
| partition | 29b3a0c | 239 | 24,269 | passed |
| replace | 2c865c7 | 334 | 31,681 | **P5 violated** |
| degraded | ca5fac2 | 312 | 30,864 | **P5 violated** |
| outage | 87ef107 | 96 (25) | 7,328 | passed |
| rebuild | 87ef107 | 27 | 7,105 | passed; largest gap 0.44 s |
| degraded | 9f9e7b5 | 322 | 32,710 | passed |
| replace | 9f9e7b5 | 268 | 23,754 | passed |
| power | ab81dc2 | 198 | 19,511 | passed |
| partition | ab81dc2 | 224 | 23,258 | passed |
| rebuild, 1,000-token answers | ab81dc2 | 25 | 19,695 | passed; largest gap 0.49 s |
| random | f1a5c14 | 714 | 71,958 | passed; both liars excluded |
| combined | 5f625a1 | 299 (25) | 31,161 | passed |

In the last run the devices were built from 2c8ff32, which differs only in coordinator code. All
refusals came from the outages that outlasted the refusal timeout.

### The failure: evidence was on one disk

Only the accusing coordinator stored an evidence file. After that machine was replaced, or its disk
emptied, the device stayed excluded and `codedlm evidence list --download` got a 404. The proof cannot
be recomputed. Commit 1477719 copies the files to every coordinator. In both reruns, with the same
seeds, an accuser again lost its disk, and its evidence verified.

### Mistakes in the scenarios

- The first recording, without faults, used `small`. 161 rounds of 3 ms give about one token a second,
  so 16 of its 27 requests were still running at the drain timeout, which the checker reports under P3.
  Its tokens were correct. All scenarios then used `tiny`.
- In the first replace run, replacing machines delayed the last two faults until the traffic had ended.
  The rerun moved them earlier.
- In the first rebuild run, only 15 sessions were left at the first reboot. The second has longer
  answers and 23 open sessions, some of them still in prefill.

### Observations that break no promise

- A coordinator's power loss closes no connection, so its clients wait for their own read timeout (20 s
  here). The heartbeat comments let a client use a much shorter one.
- Running requests are not rebalanced. After the power loss of all nodes, one coordinator still had 5
  sessions while the other two were idle.
- After a rolled-back disk, etcd exits twice with code 2 before the coordinator copies the store from
  the leader. It takes about a second, and needs no operator.
- P6's 25 sessions of 4,000 tokens were checked on `tiny` only, whose shares are rebuilt within seconds.

## The repeat after pipelined prefill

Since the runs above, one prompt spans several lanes, and the hedge rule, the devices' round order, the choice
of owners, job placement at peers and relay planning have changed. Every run below used the product code
of 0541200, with new seeds. Every recording is listed, and none violated a promise.

The checker had two gaps:

- A stalled prefill precedes the first token, so it has no token gap. P6 now also rejects a `paused` comment
  within the budget. A stall shorter than the 3 s that start a pause is still seen only if the pass has a decoding row.
- Nothing showed that a run with peers delegated anything. The report now sums the sampled counts.

The traffic was mostly prefill: `--prefix-tokens 400 --question-tokens 150`, with answers of 60 tokens on one
machine and 40 on separate ones; on `small`, 300, 100 and 30. The read timeout was 5 s.

### Can this load detect a defect in the new code?

Two altered builds ran the devices scenario below on `tiny`:

| Alteration | Seed | Result |
|---|---|---|
| A lane does not wait for the preceding lane's keys and values | 5190 | 1,167 violations of P1 and 53 of P3 |
| `kHedgeFactor` is 10,000, so rounds wait for a paused device | 5191 | 120 violations of P6; largest gap 3.00 s |

### One machine

The stations and clients shared 12 AMD EPYC cores with other work. `tiny` had 25 clients (12 for seed 5113), and
`small` 8 to 12. In each devices, mixed and peers run, over 60% of the faults began while a prompt of at least 256
tokens awaited its first token.

| Name | Faults |
|---|---|
| devices | One or two devices at a time paused for 0.3 to 6 s, killed or wiped; all stall in 1 round of 10,000. Two liars alter 1 round of 500, one or both in prefill only |
| slow | Two devices withhold their shares. Two others stall in every round, for a time that grows from 1 ms to 2.2 s, in order to raise the average latency that delays hedging |
| mixed | Two liars, and in random order: up to 4 devices down, the leader killed or paused, a coordinator killed or wiped, and kills of all devices, coordinators or nodes |
| beyond | 7 devices paused for 14 s. Then 5 colluders with 2 devices down for 28 s, past a refusal timeout of 20 s |
| peers | Three stations with two liars each; one has the load, and the others one client each. While a peer hosts answers: it is killed or paused, the hosting coordinator is killed or wiped, or it loses 7 devices. Or the home station loses a coordinator or 7 devices |
| peer outage | The home station loses 7 devices. After 35 s both peers do too, for 32 s, past a refusal timeout of 20 s. Then only one peer recovers |

| Scenario | Model | Resident budget | Seed | Requests (refused) | Tokens | Largest gap under P6, s |
|---|---|---|---|---|---|---|
| devices | `tiny` | default | 5101 | 243 | 19,952 | 0.28 |
| devices | `tiny` | 0 | 5104 | 231 | 18,932 | 1.02 |
| devices, gigabit links | `small` | default | 5107 | 85 | 3,099 | 0.50 |
| devices | `small` | 0 | 5108 | 42 | 1,080 | 0.87 |
| devices, n = 25, k = 15, gigabit links without multicast | `tiny` | 400 kB | 5113 | 120 | 10,864 | 0.12 |
| The same | `small` | default | 5114 | 40 | 1,424 | 0.80 |
| slow | `tiny` | default | 5112 | 232 | 19,026 | 0.13 |
| mixed | `tiny` | default | 5102 | 352 | 26,190 | |
| mixed | `tiny` | 0 | 5105 | 281 | 21,011 | |
| mixed | `small` | default | 5109 | 50 | 1,659 | |
| beyond | `tiny` | default | 5103 | 178 (25) | 11,538 | |
| beyond | `small` | 0 | 5110 | 22 (10) | 721 | |
| peers | `tiny` | default | 5106 | 572 | 43,085 | |
| peers | `tiny` | 0 | 5116 | 297 | 23,211 | |
| peers | `small` | default | 5111 | 77 | 3,126 | |
| peer outage | `tiny` | default | 5115 | 180 (27) | 12,176 | |

Every device that sent wrong shares was excluded, the 5 colluders included. In the peer outage, the home station
answered through its peers for the first 35 s, and again about 2 s after one peer's devices were started.

Simulator seeds 700,000 to 724,999 also pass.

### Separate machines

The machines were of the kind described above, with `tiny`, 25 clients and two liars.

| Scenario | Resident budgets | Seed | Requests | Tokens | Largest gap under P6, s |
|---|---|---|---|---|---|
| Pairs of devices paused, cut off both ways and one way, and without power. Power loss of each coordinator, one with an empty disk. A paused leader, three partitions of coordinators, and power loss of all 17 with the devices 16 s late | default | 5201 | 299 | 15,372 | 0.56 |
| A device with 20% loss and one with 300 to 600 ms of delay. A coordinator's and a device's machine destroyed and replaced, and a liar's credentials and disk. 7 devices cut off for 20 s, and power loss of all coordinators with one empty disk | 0, 400 kB, default | 5202 | 375 | 19,746 | 0.51 |
| 5 devices cut off for 24 s while two colluders start. Power loss of one coordinator, then of all with one empty disk. 2% loss with reordering and duplicates everywhere, a paused coordinator, and one cut off with 3 devices | default, 0, 400 kB | 5203 | 157 | 8,945 | |

P4 applies to all three, and nothing was refused. Replacing machines again delayed the later faults of the second
run, so its last two met only the requests that were still open. The third run has both kinds under full load.

### Observations that break no promise

- With peers and a resident budget of 0, some started answers waited 10 to 24 s for their next token after their
  host or owner was killed, with the comment `running`. A restarted job recomputes its cache, and the likely cause
  is that it competes with new prompts for prefill rows. That was not isolated. With the default budget, the
  largest gap on `tiny` was 5.2 s.
- The checker accepts any explicit refusal under P3. The refusal counts above were therefore read from the
  reports: they are 0 in every run whose outages were shorter than the refusal timeout.

## The repeat after the lane default changed

Commit e66de8f raised the default of `min_lane_row_count` to 64 on `small` and 256 on `tiny`. Every run below used
aa300cc, which includes it, with the scenarios and traffic of the preceding section and the default resident budget.
Each had its own virtual machine with 8 AMD EPYC cores, and 25 clients on `tiny` or 12 on `small`. Every recording is
listed. None violated a promise, no node crashed, and every device that sent wrong shares was excluded.

| Scenario | Model | `min_lane_row_count` | Seed | Load, s | Requests (refused) | Tokens | Largest gap under P6, s |
|---|---|---|---|---|---|---|---|
| devices | `tiny` | default | 6101 | 100 | 1,048 | 81,366 | 0.22 |
| mixed | `tiny` | default | 6102 | 100 | 850 | 65,565 | |
| beyond | `tiny` | default | 6103 | 70 | 357 (25) | 28,594 | |
| peers | `tiny` | default | 6104 | 100 | 284 | 22,271 | |
| devices | `small` | default | 6105 | 100 | 135 | 5,699 | 0.52 |
| mixed | `small` | default | 6106 | 100 | 86 | 3,194 | |
| devices | `tiny` | 8 | 6107 | 60 | 640 | 50,118 | 0.19 |
| mixed | `tiny` | 8 | 6108 | 60 | 408 | 31,098 | |
| peers | `tiny` | 8 | 6109 | 100 | 322 | 23,056 | |

A pass has at most 128 rows, so by default `tiny` now has one lane, and `small` two in a full pass only. `13b` keeps
up to six, which is why the last three runs set its value of 8. The altered build in which a lane does not wait for
the preceding lane confirms this. In 40 s of the devices scenario with default settings, it had 81 violations of P1
and 4 of P3 on `small` (seed 6191), and **none on `tiny`** (seed 6190). A check of lanes on `tiny` must set the option.

The largest token gaps with peers were 11.3 s (seed 6104) and 17.1 s (seed 6109), against 5.2 s before. The first
spanned a 5 s pause of a peer's coordinators and then a coordinator's kill. The second was at a peer that was killed
repeatedly, and was not analyzed. P6 does not apply to those faults.

## The checks of version 0.2.0

One defect was still open: [far beyond the fault budget, a refusal can be late or never come](#late-or-missing-refusals).
No run had a wrong token, a lost request or a false exclusion.

### New promises

| Promise, from the user documentation | How the record checks it |
|---|---|
| The new sampling parameters and `response_format` give the reference's tokens, also after a failover | Each of seven parameter sets is in 15% of the requests |
| An unread request yields, and resumes when it is read | A twelfth of the requests are left unread for 12 s. The report counts their listed states |
| A request's stored `request` replays it | The reference replays every fourth one |
| `health` is `ok` only if all nodes are ready, and is `paused` in an outage but not within the budget | Every status sample |
| Flipped bits in a coordinator's cache change no token, and are reported | P1 and P5. Exactly the `damaged_coordinators` of the faults file must report damage |
| A spread prompt gives the same tokens | Long prompts from few clients. `codedlm_slice_tokens_total` shows that slices ran |

The recordings do not cover enrollment, member keys, model changes, upgrades, the proxy, tools, preemption between
users, the values of `logprobs`, or peer stations. Only their cluster tests do.

### Separate machines

Three stations ran side by side on 17 virtual x86-64 machines, so each fault hit all three. Coordinators had 4 cores and
devices 2, and the round trip was about 3 ms. Devices 3 and 9 lied, and all stalled in 1 round of 1,000. The refusal timeout was
45 s. Bits were flipped with `flip_bits` of `tools/load_tool/bit_flips.py`, in the scope `cache`. Every `record` had `--socket-s 5`.

| Station | Model and layout | Further options of `record` |
|---|---|---|
| A | `tiny`, with resident budgets of 0, 400 kB and the default | `--client-count 25 --answer-tokens 100` |
| B | `small` with 5 bits | `--client-count 4 --prefix-tokens 150 --question-tokens 300 --answer-tokens 12` |
| C | `tiny` with 5 bits and `--boards 14` | `--client-count 7 --question-tokens 700 --answer-tokens 100` |

| Scenario | Faults, in order |
|---|---|
| crashes, 250 s | Pairs of devices paused, cut off both ways and one way, without power and wiped. Bit flips in two coordinators. Each coordinator down in turn, one with a rolled-back and one with an empty disk. A paused coordinator, and three partitions of coordinators. 7 honest devices cut off for 20 s. Power loss of all 17 |
| degraded, 270 s | A device with 20% loss and one with 300 to 600 ms of delay. 2% loss, reordering and duplicates everywhere, with bit flips and a coordinator's power loss. Bit flips while devices restart. A clock jump of 5 years, and a slow disk. Two more liars. An outage of 62 s with a coordinator's power loss. Power loss of all 17, with one empty disk |
| control, 150 s | Only the liars and the stalls |

| Scenario | Build | Station | Seed | Requests (refused) | Tokens | Slice tokens | Result |
|---|---|---|---|---|---|---|---|
| crashes | shortly before 59b4b3b | A | 7111 | 234 | 28,402 | 512 | passed |
| | | B | 7112 | 26 | 476 | 1,855 | **gaps of 5.32 and 2.25 s** |
| | | C | 7113 | 103 | 11,373 | 1,536 | passed |
| control | the same | A | 7111 | 192 | 23,408 | 128 | passed |
| | | B | 7112 | 22 | 394 | 1,321 | **a gap of 2.19 s** |
| | | C | 7113 | 79 | 7,537 | 256 | **a gap of 2.20 s** |
| degraded | b7ac3ad | A | 7121 | 225 (25) | 21,448 | 384 | passed |
| | | B | 7122 | 22 (4) | 310 | 1,039 | **gaps of 2.27 and 2.32 s** |
| | | C | 7123 | 75 (7) | 5,981 | 2,048 | passed |
| crashes | 55d6186 | A | 7111 | 303 | 36,683 | 379 | passed |
| | | B | 7112 | 28 | 496 | 3,154 | passed |
| | | C | 7113 | 126 | 13,647 | 30,295 | passed |

Only the scenario whose outage outlasted the timeout had refusals, as many as it had clients. The gaps over P6's limit of 2 s
had two causes, and neither was a wait for a device:

- During a burst of prompts, answers slowed to one token in 2.2 s by design, as the control shows. Commit 69aa335 lowers that
  period below 2 s. The limit is unchanged.
- The 5.32 s were an unread request's return from the queue, with the recomputation of its open block. The checker was wrong to
  count that wait, and now exempts that one gap (e7e5f6a).

### Simulator

Each run had 51,000 seeds without and 51,000 with bit flips, as `codedlm-simulator --first-seed N --seed-count 51000`.

| Commit | First seeds | Failed |
|---|---|---|
| b7ac3ad | 81,000,000 and 8,100,000,000 | 5 |
| 55d6186 | 82,000,000 and 8,200,000,000 | 4, all of the open kind |

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 8100044251 | A refusal within the budget | A request without an answer stayed on an owner that had no devices, because the others were full | It returns to the queue (55d6186) |
| 8100027259 | A request never started | A flipped `max_token_count` on a coordinator that could finish no pass reserved all blocks of the station | Jobs are verified on each tick (05c1ded) |
| 8100017184 | Tokens without a quorum | The auditor took a late request for an earlier round's share as the current round's input | It ignores such requests (2b557d1) |

All three seeds pass at b7ac3ad with these fixes. The two product fixes have unit tests that fail without them.

#### Late or missing refusals

[progress-clock.md](progress-clock.md) has the later fix.

In six seeds, a request got neither a token nor a refusal within 30 s after the refusal timeout of 12 s. In each, more than
three quarters of the devices lie. With that margin raised to 900 s for diagnosis, five end and one does not.

| Seeds | Commit | Cause | With a margin of 900 s |
|---|---|---|---|
| 81041129, 8100047753 | b7ac3ad | Rounds succeed after retries, mostly within the 3 s that start a pause, so a prefill advances very slowly | Both end |
| 82015187 | 55d6186 | An owner waits 30 s for a slice without reporting a pause, because its own stalled round counted as computing time | Ends at 64 s |
| 8200045751 | 55d6186 | Each abandoned slice restarts the 3 s | Ends at 43 s |
| 8200015157 | 55d6186 | Not analyzed | Ends at 51 s |
| 82020743 | 55d6186 | All devices lie. The first block is slowly computed, lost and computed again | **Does not end** |

One fix was tried and dropped: reporting a pause after three lost blocks without progress. Seed 82020743 still did not end.
The likely reason is that three cycles take about 42 s, and `PauseTracker` forgets a pause after 30 s. A fix probably has to
count time without a new furthest position, across owners.

### Other checks

These used b7ac3ad, on virtual machines with 8 cores except for the mutations. They were not repeated on 55d6186.

| Check | Result |
|---|---|
| `scripts/test-mutations` | All 15 mutations were detected |
| 15 fuzzers, 1,200 s each from an empty corpus | 106 million inputs and no failure. `token_matcher_fuzzer` managed only 27,000. The fuzzers of device replies, of the registry with member keys, and of reported certificates are new |
| ThreadSanitizer, with `thread_count=4` on every node of the stations that the load tool starts | No report. 270 of 277 cluster tests passed. Six lacked a program on those machines. One spread-prompt test on `small` reached its limit of 600 s; its first slice alone took over a minute. The page, text, import, arithmetic and main-job tests were not run |
| `scripts/load soak --duration-s 2100 -- --namespaces` on `tiny` | No violation. Seed 7201 had 4,762 answers and 953,243 tokens. Seed 7202, with 5 bits and 4 threads per coordinator, had 4,738 and 948,308. In both, the disk use of coordinator 0 rose by 64 MB in the last third, which is within the limit |

## The checks of version 0.3.0

They found three defects, all of timing, which cb0ab10, f0665bc and a479566 fix. No run had a wrong token, a lost request or a
false exclusion.

### The promises

P1 to P6 and the promises of the preceding section are unchanged. The changelog adds these:

| Promise | Checked by |
|---|---|
| A replica that is cut off from the others breaks its streams within 2 s | The record: a new check, with `isolations` in the faults file |
| The progress clock and the count of owners' crashes refuse no request of a working station | The record: P4 now rejects a refusal of a request that was open in no outage |
| A request that does not advance is refused, whatever the cause | The simulator. In `degraded`, the refusals are only counted |
| The new masks give the reference's tokens, also after a failover | The record, for `json_object` only |
| Answers, standby copies and old disks after a failover or a power loss | The record, under P1 to P3 |
| Schemas, tool calls, omitted parts of a prompt, limits for each key, revocation and removal, approvals, drains, upgrades, the isolation of a fatal request, wrong digests, and cache scopes | Only their own tests and the mutations |

### Separate machines

The stations, traffic and scenarios are those of the preceding section, again on 17 virtual machines, with a round trip of at least 2 ms.
The former scripts were not kept, so the faults' times are new. Devices 3 and 9 altered 2% of their rounds. P6 applied to the first 84 s of
`crashes`, the first 55 s of `degraded`, and all of `control`. The seeds of B and C are 1 and 2 above that of A. Every recording is listed.

| Scenario | Commit | Seed of A | Requests (refused) of A, B, C | Tokens | Largest gaps under P6, s | Result |
|---|---|---|---|---|---|---|
| control | fa7360a | 9111 | 371, 42, 141 | 53,918 | 1.22, **2.09**, 0.22 | **P6 violated on B** |
| control | cb0ab10 | 9111 | 359, 41, 133 | 52,164 | 1.29, 1.31, 0.30 | passed |
| crashes | cb0ab10 | 9121 | 424, 53, 163 | 64,356 | 0.62, 2.35, 0.37 | passed |
| degraded | f0665bc | 9131 | 317 (25), 39 (4), 131 (7) | 47,284 | 0.46, 1.20, 0.39 | passed |
| crashes | a479566 | 9141 | 449, 48, 167 | 64,937 | 0.75, 1.57, 0.43 | passed |
| degraded | a479566 | 9151 | 330 (25), 42 (4), 132 (7) | 45,851 | 0.55, 1.19, 0.37 | passed |
| control | a479566 | 9161 | 312, 44, 119 | 48,549 | 1.72, 1.41, 0.35 | passed |

The gap of 2.35 s was an unread request's return from the queue, whose limit is 6 s. Each of the 53 streams on an isolated replica
ended within 1.2 s of the recorded start of the partition. That time was noted just after the partition was in force, so it understates the delay.

Two rehearsals of `control` ran for 45 s on one overloaded machine, without a network delay and with seed 9001. At 62303f3, with bit
flips after 20 s, B had gaps of 2.18 and 2.27 s. With the fix below and no flips, its largest was 1.74 s.

#### The failure: a narrow model yielded as long as `13b`

In a burst, an answer waited 1 s after each token, and prompts paused only from a gap of 1.8 s plus 500 excess round trips. A pass of
`small` has 161 rounds, so on this network it takes about as long as one of `13b` through a switch, although its rows cost little.

| Option | Decision |
|---|---|
| Shorten the wait by the measured pass time | No. That time does not tell the two cases apart, so `13b` would change too |
| The same, only on a slow network | No. It would undo the tuning of `13b` in [slow-networks.md](slow-networks.md) |
| **Scale the wait, and the delay for the round trip, by the cost of a row** | Chosen. `min_lane_row_count` already expresses it: the factor is 1 from a hidden size of 2,048, and 1/4 on `small` |

Only the chosen option was run. In the two runs with seed 9112, B answered 667 tokens before the fix and 673 after it.

### Simulator

Each run had 50,000 seeds without and 50,000 with bit flips. At a479566, 20,000 more of the device-fault profile also passed
(`--first-seed 94000002 --seed-step 6`).

| Commit | First seeds | Failed |
|---|---|---|
| cb0ab10 | 91,000,000 and 9,100,000,000 | 1 |
| cb0ab10 | 92,000,000 and 9,200,000,000 | 2 |
| a479566 | 93,000,000 and 9,300,000,000 | 0 |

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 91016243 | No refusal after 42 s of an outage | Requests behind a stalled one were [refused one at a time](progress-clock.md#requests-that-wait-behind-a-stalled-one) | A blocked queue is refused after two timeouts (f0665bc) |
| 92040396, 92045340 | A second token took 230 and 197 ms; the limit is 150 | A new block was evicted at its first k + 2f acknowledgements, one of them from a replaced device that lacked the older block. A round started before the next acknowledgement, had no quorum, and was repeated two ticks later | A block waits up to 0.2 s for its other acknowledgements (a479566) |

All three seeds pass with their fixes, and each fix has a unit test and a mutation. Letting a running round add devices would also
have fixed the second defect, but an accepted round can outlive its blocks.

### Other checks

All but the mutations ran on virtual machines with 8 cores.

| Check | Commit | Result |
|---|---|---|
| `scripts/test-mutations` | 62303f3; a479566 | All 34 mutations were detected; all 36 |
| 15 fuzzers, 720 s each from an empty corpus | cb0ab10 | 70 million inputs and no failure. `token_matcher_fuzzer` managed only 42,000. The later fixes change no parser |
| ThreadSanitizer, with `thread_count=4` on every node that `codedlm up` starts | cb0ab10; a479566 | No report, and 319 tests passed each time. Two more lacked a browser or the kernel benchmark on those machines, so they failed in the first run and were left out of the second. The page, text, import, arithmetic and document tests and `peak` were not run |
| `scripts/load soak --duration-s 2100 -- --namespaces` on `tiny` with 5 bits and 4 threads per coordinator, seed 9201 | cb0ab10 | No violation in 6,695 answers and 1,340,271 tokens. The memory of coordinator 0 peaked at 93, 97 and 106 MB in the three thirds, and its disk use rose by 64 MB in the last. Both are within the limits |
| The same with 4 bits and the default threads, seed 9202 | a479566 | No violation in 8,150 answers and 1,630,919 tokens. The memory of coordinator 0 stayed at 54 to 55 MB, and its disk use rose as above |

## The checks of version 0.5.0

Commit 6df61465 had 26 recordings, with 2,838 requests and 253,982 tokens. None had a lost request, a false exclusion, or a wrong token that no audit flagged.
They found one defect of availability, which is open: [a restarted peer refuses a valid continuation](bugs/restarted-peer-refuses-continuation.md) for up to 0.5 s.

### New promises

| Check | What the record must show |
|---|---|
| Events | In `/v1/responses` and `/v1/messages`, ids count events across resumptions, and an id names the same event on every replica. The text is that of the stored tokens, which P1 compares with the reference of the equivalent chat |
| Library | No search gets an older revision than an earlier one, and all replicas find the same passages. The chats start with those passages, for three end users |
| Batches | One id for a repeated upload or creation, and no 404. Each line has one result, in order, with the reference's tokens |
| Audits | Every answer with a token ends as `passed` or `failed`. Only wrong ones fail, and only if a coordinator miscomputes. Their corrections are right, a required audit delivers no wrong token, and only the faulty coordinator is in quarantine. About every fourth receipt is checked by `codedlm verify` |
| Demotion | A starved or lossy coordinator leaves the state `ready` during its fault, and returns to it |
| Remediation | The status has the expected takeovers, probations and re-encodings, and no others |
| P1 to P3 | They now include flex requests, required audits, and streams that continue at a peer station |

Each check rejects doctored records in `tests/tools/test_promise_check.py`. The real record of seed 211, with its failed audits rewritten as `passed`, had 36 violations of P1 and 6 of Audits.

### Scenarios

They are now kept, in `tests/tools/check_promises.py`. Only their control of processes comes from the load tool. The traffic lasts for 40 s, or until the faults have ended.

```sh
PROMISE_SEED=202 .venv/bin/pytest -s tests/tools/check_promises.py -k power_cuts
build/bin/codedlm model generate --preset tiny --arithmetic-version 3 --seed 2 --output tiny3
PROMISE_MODEL=$PWD/tiny3 PROMISE_SEED=215 .venv/bin/pytest -s tests/tools/check_promises.py -k power_cuts
```

| Scenario | n, k, f | Faults. All but `miscomputation` also have liars |
|---|---|---|
| `devices` | 11, 6, 2 | Stalls, and devices paused, killed or wiped, with a resident budget of 0. Then an outage past the refusal timeout |
| `long_contexts` | 11, 6, 2 | The same faults within the budget, under 25 clients with about 4,000 tokens each. The budget is the default, and audits are off |
| `wide_model` | 11, 6, 2 | The same on one layer of `13b`, with liars that are reinstated repeatedly. Then a paused coordinator and a killed leader |
| `power_cuts` | 11, 6, 2 | All nodes killed twice, with 15% of the disk cache's files truncated or partly zeroed. An empty and a rolled-back coordinator disk |
| `background_work` | 7, 4, 1 | On a mostly idle station with batches and flex requests: the leader killed, wiped and paused, and all nodes killed |
| `miscomputation` | 7, 4, 1 | `codedlm-faulty-coordinator` of each kind, and kills of a device, an honest coordinator and all nodes |
| `sick_coordinators` | 7, 4, 1 | An isolated coordinator, a leader with 5% of the time, 20% packet loss, a leader that reaches no device, and bit flips |
| `reencoding_and_probation` | 7, 4, 1 | Two exclusions, a probation, a re-encoding with a kill of all nodes, a second lie, and the devices' return |
| `random_faults` | 7, 4, 1 | Ten times in a row, a coordinator is paused, and then restarts with an empty or an old disk |
| `spares` | 5, 2, 1 | A coordinator's and a device's board fail together, and a liar's is excluded. Three spares take over |
| `dark_station` | 4, 2, 1 | The home station is killed twice, once together with the peer's leader, and then loses all devices |

### Results

Two scenarios at a time ran on 4 cores of an x86-64 machine with 32, beside other work. The load is that machine's load average at the start. The model was `tiny`, except in `wide_model`.
Every recording of 6df61465 is listed.

| Scenario | Arithmetic version | Seed | Load | Requests (refused) | Tokens | Failed audits | Largest gap under P6, s | Result |
|---|---|---|---|---|---|---|---|---|
| `devices` | 2 | 201 | 57 | 38 (11) | 3,298 | 0 | 1.34 | passed |
| `devices` | 3 | 214 | 197 | 60 (11) | 5,035 | 0 | 0.45 | passed |
| `power_cuts` | 2 | 202 | 57 | 136 | 12,854 | 0 |  | passed |
| `power_cuts` | 3 | 215 | 211 | 112 | 10,490 | 0 |  | passed |
| `background_work` | 2 | 203 | 130 | 18 | 1,422 | 0 |  | passed |
| `background_work` | 3 | 216 | 211 | 11 | 1,545 | 0 |  | passed |
| `miscomputation[always]` | 2 | 204 | 125 | 60 (3) | 5,092 | 3 |  | passed |
| `miscomputation[always]` | 3 | 217 | 214 | 88 (1) | 7,339 | 4 |  | passed |
| `sick_coordinators` | 2 | 205 | 136 | 211 | 21,421 | 0 |  | passed |
| `sick_coordinators` | 3 | 218 | 201 | 194 | 18,141 | 0 |  | passed |
| `reencoding_and_probation` | 2 | 206 | 147 | 175 | 15,056 | 0 |  | passed |
| `reencoding_and_probation` | 3 | 219 | 203 | 134 | 15,100 | 0 |  | passed |
| `spares` | 2 | 207 | 172 | 83 | 7,687 | 0 |  | passed |
| `spares` | 3 | 220 | 149 | 73 | 5,682 | 0 |  | passed |
| `dark_station` | 2 | 208 | 168 | 70 | 16,220 | 0 |  | **one wrong 403** |
| `dark_station` | 3 | 221 | 134 | 60 | 17,408 | 0 |  | passed |
| `wide_model` | 2 | 209 | 127 | 115 | 6,123 | 0 | 0.80 | passed |
| `wide_model` | 3 | 222 | 115 | 117 | 6,147 | 0 | 0.40 | passed |
| `miscomputation[rare]` | 2 | 210 | 126 | 62 | 6,683 | 1 |  | passed |
| `miscomputation[rare]` | 3 | 223 | 109 | 48 (1) | 5,065 | 3 |  | passed |
| `miscomputation[cache-blocks]` | 2 | 211 | 115 | 56 (1) | 4,513 | 7 |  | passed |
| `miscomputation[cache-blocks]` | 3 | 224 | 109 | 72 (1) | 7,079 | 2 |  | passed |
| `long_contexts` | 2 | 212 | 98 | 58 | 18,408 | 0 | 0.74 | passed |
| `long_contexts` | 3 | 225 | 123 | 65 | 20,301 | 0 | 0.56 | passed |
| `random_faults` | 2 | 213 | 110 | 329 | 7,029 | 0 |  | passed |
| `random_faults` | 3 | 226 | 133 | 393 | 8,844 | 0 |  | passed |

The requests include 1,006 of the two new APIs. There were also 430 lines of batches, 654 verified receipts and 37 streams at a peer. The refusals are those of the outage, and required audits
that failed. Despite the load, no limit was missed. Outside P6's intervals, the largest token gap was 15.2 s in the outage, and otherwise 8.1 s, in `spares`.

No metric shows merged lanes or the wavefront, so a build with two log lines ran `wide_model` earlier (seed 117). It merged 2,579 of 2,586 answer passes. In 18 of 24,660 gate-and-up results of a group,
blocks had been made from a preview that differed from the checked result. Without the reinstatements (seed 116) there was no such case, because both liars were excluded first.

These were not covered:

- Separate machines. A kill keeps the page cache, so the only lost writes were the damaged files and the old disks.
- Chats with tools or reasoning, a library that changes during the traffic, members' keys, the proxy, upgrades and model changes. Only their own tests cover them.
- How soon a demotion takes effect. On this machine, starvation alone also demoted coordinators, so that check can pass for the wrong reason.

### The first pass

Seeds 101 to 129 ran on earlier commits while the scenarios were written. 24 passed, and the other five showed mistakes of the check:

| Seed | Mistake |
|---|---|
| 103, 105 | The scenario waited for a coordinator in quarantine, or a device on probation, to become `ready` |
| 105 | P5 took an idle device on probation, which is `excluded` in its next generation, for an honest one |
| 110 | A required audit had ended a request before its wrong token, and the checker took the remaining prefix for a right answer that had failed |
| 104 | At a load of 350, the faults outlasted the traffic, so no stream met the isolation |
| 112 | The scenario waited for a coordinator whose bit flips had impaired it for 10 minutes, as documented. Its record was not checked |

In seed 106, at a load of 350, a spare coordinator needed about 55 s to join the store. It started its copy again whenever it missed the heartbeats of a starved peer.
