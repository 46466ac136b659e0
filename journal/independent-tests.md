# Independent tests before version 0.4.0

Each tester was a model that had the code, the brief and the list of promises, but not the developers' notes. A find had to repeat on the
unchanged programs, and pass without its trigger. Each has a file in [the list of bugs](README.md#bugs). This page records what was tried
and showed nothing, and what nobody has run. All runs had many nodes on one loaded machine, and small models.

## Suspicions, at 88f8237

| Suspicion | Result |
|---|---|
| The recovery from two broken coordinators drops the last write | Reproduced. 23 further recoveries under load lost no acknowledged request. A 24th reported a loss, and was not examined |
| A killed rollback loses the edit; a leftover update restores an old key; a moved data directory restores an old certificate | All reproduced |
| A lost response to `key create`; chats beyond the browser's quota; misread member lists | All reproduced |
| An approval without a store revokes a device; a set-up omits a shared board's device; the station page resets a slot | All reproduced |
| Tokens depend on the Unicode tables | Reproduced with PCRE2 10.47, for 9,392 code points |
| One large body takes 250 MB; uploads without bodies cause a 429; a 429 comes 96 requests late | All reproduced |
| A slow copy of the store never ends; shards barely download at 400 kbit/s; isolation takes the only working coordinator; `model install` waits for a drain | All reproduced |
| `replace --coordinator` from a backup reuses a generation | It does, and the node joins (1 run) |
| A marker gets the checksum of a term's uncommitted second entry | [Reproduced](bugs/uncommitted-entry-reports-false-fork.md) in a unit test only |
| A learner whose etcd restarts after its first status reply blocks a lagging voter | [Reproduced](bugs/starting-learner-blocks-lagging-voter.md). Since the fix, the store recovered in 10 of 10 runs with real etcd members |
| An emptied voter still copies the store after 42 s beside a forked voter | Reproduced with real etcd members (1 run), and no hang: the epoch started after the documented 30 s, the forked voter was admitted at 35 s and the empty one at 42 s, and all served at 44 s |
| Bulk tasks starve | Not in 2 runs |
| A lower MTU slows a running station | By 3 to 5 times, and every request completed (1 run) |
| Rounds stay unaccepted far beyond the budget with more than 18 devices | No wrong token or false exclusion in the runs under load |
| One current voter and one empty disk wait for the third | They wait as documented, and then recover (1 run) |

## Promises that had no independent check, at 88f8237

| Promise | Result |
|---|---|
| A disk stall of up to 2 s causes no election | 16 stalls of 1.7 s changed no leader |
| Commits never delay the last token | Broken with log probabilities under load |
| The repair's rate; impairment after five damage events; waiting in the queue stops the clock; a lowered memory limit | Held, 1 run each |
| `/metrics` | 14 scrapes passed `promtool` |
| An adopted station; an unknown store format; a restored `up` directory | Held: 1 run, 1 run, and 4 ways |
| Requests of the three releases | 28 stored and 28 pending ones opened |

## Runs under load

| Code | Run | Result |
|---|---|---|
| 88f8237 | Seven runs with over 200 faults and 2,000 completed requests, with lost unsynced data, disk errors, long outages and 4 liars at f = 1 | No wrong token, lost request or false exclusion. A revoked key once worked for 4.3 s |
| 88f8237 | 661 requests through the proxy beside a peer, with 12 kills and 8 pauses; 9,261 mutated bodies | All answers equal the reference. One further request missed a stop string of U+FFFD at its last token |
| 88f8237 | 105 random operator actions with reboots, and about 1,340 requests | Only the known 410 after a model change |
| 06eaf67 | Three stations of one or two versions, with kills, pauses, link cuts and drains | All 924 acknowledged requests completed, and equal the reference |
| After 88cbb8d | 1,500 constrained requests with 21 coordinator kills; 1,500 grammars and 7,020 mutated chats | Equal to the reference, nothing invalid delivered, no crash |
| After e2bbcff | 120 published templates with 12 histories each; 208,514 code points on 4 tokenizers; 14 imports | Differences from 0.3.0 only where intended |
| 7697249 | Two peers upgraded from 0.2.0 three times and from 0.3.0 twice, with model changes under structured load; 38 interrupted installations | All 1,301 answers right, none refused |
| After 39408ed | 22 runs with 148 disk faults, 253 other faults, 33 address changes and 11 restores; 5,334 requests and 2,474 revocations | No loss. Five runs ended without a serving station: one bug, one documented wait, and three mistakes of the harness |
| After 39408ed | Stations stored by each release; six rolling upgrades with faults between the voters' versions | Nothing lost |
| d01f101 | Two runs on 14 boards with liars and full devices, one without a resident cache: 2,008 calls and 68 faults | 12,721 tokens right, and 158 evidence files verified. Nine token gaps could not be judged on the loaded machine |
| 8e8451e | 989 constrained requests with lookaheads, under 44 faults, preemption and delegation; 198 requests that waited across an upgrade | All equal the reference |
| 4215cfc | 37 kills of one to three coordinators, with 9 wiped stores | All 772 answers intact, and no false report of damage |
| ccd62c7 | 278 calls from the `openai` package and LangChain under 41 faults; 806 random chats; about 100 templates | Nothing beyond the listed bugs |
| ccd62c7 | 25 rounds of updates and model installations with kills, 7 interrupted set-ups, 4 recoveries, and upgrades from 0.3.0: 3 with shared boards, 2 with a damaged database, 2 after a downgrade | Nothing beyond the listed bugs |
| ccd62c7 | 847 requests under 176 faults; 298 jumps of the calendar clock; the largest retention | Nothing beyond the listed bugs. A coordinator used at most 237 MB of the planned 300, and the database 162 MB |
| ccd62c7 | 4 upgrades with 90 requests; 247 cases of stop strings | All answers exact |
| After 2bf8042 | 2,280 constrained requests under 74 faults; 7,500 random schemas | All answers of the station equal the reference |
| After c848a71 | 116 random rounds of store faults with 2,777 requests and 746 revocations; 2 rolling upgrades | No loss in these runs |
| 008122b | Variants of power cuts and pauses; 904 arrangements of reasoning tags | No false freeze, and nothing beyond the listed bugs |
| 4a9b47d | 8,452 calls with 61,609 tokens under 413 faults; 196 rounds of disk faults | No find |
| 4a9b47d | 793 streams through the proxy under 26 faults; 458 constrained requests; 92 random updates | Nothing beyond the listed bugs |
| After 4a9b47d | 124 sequences of station removals; 32 power cuts; 22 restarts of voters with another version; 31 kills of two voters | Nothing beyond the listed bugs |
| 8e14ecf | 1,645 requests with 116,172 tokens under 188 faults, checked against 40 promises; 179 rounds of disk faults (one run and 29 rounds at 6e5c172) | No violation. Four directed tests of forks found bugs |
| 8e14ecf, 6e5c172 | 10 reboots or wipes of devices beside 25 answers of 4,000 tokens of context, on `tiny` | All tokens exact; the largest gap was 0.25 s |
| 8e14ecf | 280 proxied calls, 15 runs of `ask` and 12 answers on the chat page, with two peers and 36 faults | All equal the answers without faults |
| 8e14ecf | 6 upgrades of two peers with 1,031 answers; 19 model installations with faults; 112 concurrent approvals; 516 key commands, 54 of them killed | No refusal, lost approval or accepted revoked key |
| 47a9387 | 36 power cuts, 55 kills of two coordinators and 28 alternating restarts; 13 pairs of numbers and 30 races on one `Idempotency-Key` | Nothing beyond the listed bugs |
| 1a29e7a | 3,000 random schemas and tools, 209 of them on a station | No crash or hang; the station equals the reference |
| 6ebfb5d to 3bb5f89 | Kills, pauses, partitions, power cuts and rolling upgrades with 1 to 4 coordinators | None of over 15,000 acknowledged requests missing |
| c2105bc | 4 downgrades, and 4 upgrades with shared boards | Nothing beyond the listed bugs |
| ae117b5 | 251 faults of the store | All 2,732 acknowledged writes kept |
| b152242 | 96 ordinary requests with tools; 68 across 5 kills of the leader | Nothing beyond the listed bugs |
| e3fc4c0 | 835 requests with 77,486 tokens under 277 faults and liars; 129 rounds of disk faults and address changes with 4,206 revocations | No wrong token, loss or false exclusion. A non-voter's streams stalled |
| e3fc4c0 | 459 requests through `openai`, the proxy and two peers under 48 faults; 401 resumes; 23,000 prompts and chats | All equal the reference, `tokenizers` and Jinja2 |
| e3fc4c0 | 19 random sequences of operator actions with 154 interruptions; nine ended early, six of them probably by the harness | Nothing beyond the listed bugs |
| 6d9777a to bd12bdf | 710 rounds of store faults by two testers, with 13 restores and 14 cycles of upgrade and downgrade | No loss. One outage, which is listed |
| b4ce05a | 61 long lookaheads, 26 of them under 23 coordinator kills | 50 equal the reference; 11 reached the proxy's retry limit |
| c2b7337 and later | 97 rounds of revocations on four stations with faults, 41 of them with a peer of 0.3.0; 32 interrupted or failing updates | Each revocation arrived within 2.1 s of the fault's end. No drain or replaced key remained |
| cbe2c52 | 121 constrained answers of a station; 4,000 random requests | All equal the reference; no crash or hang. Of 70 requests with strict tools, 27 were invalid on SmolLM2-135M (none with 0.3.0), and 5 on SmolLM2-360M |
| 4b5d9bd | About 60 follow-ups without a resident cache, with slow links, withholding devices and reboots | No wrong token, and no refusal that e3fc4c0 lacks |
| c590c5d, 4dcba20 | 261 rounds with learners, damaged, old and foreign disks, address changes and restores; 141 faults under load with 43 exclusions | Nothing lost. One outage, which is listed, and one recovery of 48 s with an unknown cause |
| e512312 | 6 upgrades of two peers from 0.2.0 and 0.3.0, with model changes and 1,318 requests | All equal the reference for their replay bodies |
| 35cd286 | About 5,900 requests with 240,000 tokens under 760 faults, also with 2 and 7 coordinators and with 32 devices; one such run and the store's tests with etcd 3.5.16 | No wrong token, loss or false exclusion |
| 35cd286 | 2,011 requests through `openai` and the proxy under 92 faults; 600 calls across 1,737 cut connections | All equal the reference |
| 35cd286 | About 160 random operator actions with 84 killed commands and 16 reboots; the remedies of six known issues | Nothing beyond the listed bugs. One remedy was incomplete |
| 30c41cc | 4,875 stored answers of 0.2.0 and 0.3.0; 220 published templates with 14 chats each; 2,500 random templates | Nothing beyond the listed bugs |
| cd262f7 | 962 structured answers against 35cd286; 355 under 23 coordinator kills; 8,000 random requests | No delivered answer changed, and the station equals the reference. Three kinds of right answers got a 422 |
| 30c41cc to 819b771 | 32 runs with 632 faults of the store, 37,000 requests, 6,377 revocations and 115 exclusions; 14 upgrades after a recovery, an accepted loss or an address change | No loss. Of four further runs, two ended in outages that are listed, and two in mistakes of the harness |
| Up to 4516c83 | 12 upgrades of two peers with model changes and about 8,400 answers; 168 requests in outages beyond the budget | Two bugs, which are listed. All 168 requests were refused |
| a528ed3, f642868 | 15 rounds of revocations on five stations of four builds; 54 combinations of versions for changed station records; `enroll` with 48 damaged files | Nothing beyond the listed bugs |
| 83716f7 | 374 structured requests against 35cd286; 240 random ones on a station; 120 stored and pending ones from each of two releases; 3,717 key changes and 270 drains or resumes under 31 pauses | Three bugs, which are listed. No revoked key was accepted |
| 7baf165 | Drains with held, slow and stalled clients; an upgrade from each of two releases with 174 requests | All answered. One bug, which is listed |

## Not run

- `13b` itself, in 4 GB or with a rebuild; Open WebUI; the ARM kernels on hardware; the store's quota of 1 GiB.
- The back-forward cache of Safari and Firefox.
- A board of 0.3.0 erases its coordinator at once when a server says that it is not configured (by reading).
- In one of five runs with a peer, four devices ended while they were paused. No log was kept, and four repetitions showed nothing. Nor did 18 pauses of four or seven devices, of up to 35 s, under load and without a peer.
- One restart of a coordinator with about 10,000 stored requests took 28 s, and one answer on the chat page had no outcome after 90 s. The machine was overloaded both times.
- Streams through the proxy stalled for 8 s while one coordinator's etcd was paused, packet loss at one coordinator gave gaps of 5 to 12 s, and one broken link
  gave 503 for 14 s. None was repeated. Once in about 95 restarts of all voters, a station was still unhealthy after 40 s; no log was kept. It recurred once in 237 restarts
  with "address already in use", probably because the harness took a process whose threads still ran for ended.
- By reading: with about 117 ms of
  round trip to the devices, late answers could pause a prompt until it is refused.
- By reading: an abandoned drain of a coordinator, or start of a model installation, can still run late. With a custom HTTPS certificate, `enroll` may get no answer to its probe of the key.
  Beside a voter of 0.3.0, a delayed state can still confirm a write that its rollback has lost.
- With devices that were intermittently just beyond the budget, and a refusal timeout of 6 s, a build with f19a940 refused 9 of 20 requests and 35cd286 refused 4. That was not repeated.
