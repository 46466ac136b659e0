# Wear and stalls of a coordinator's SD card

## Problem

A trial as the cooperative's technician found that a coordinator writes 7 to 11 GB a day under load, and that syncs
which stall for 1.5 s caused 26 leader changes in a minute.

`tools/store_benchmark.py` reproduces both. It gives each coordinator an ext4 file system on a loop device and counts
sectors, so its figures include the file system's journal and are higher than that trial's. `tiny` is throttled to about the
speed of `13b`, under 25 answers of 400 tokens. The machine was a shared 32-core AMD EPYC at load averages of 35 to 170,
which made the speed and the gaps vary. Bytes per token and election counts varied much less. Every token equalled the reference.

## Writes

Each row adds one change to the row above. A run lasts 120 s.

| Change | KB per token | Tokens/s | GB a day |
|---|---|---|---|
| None | 2.93, 2.90, 2.96 | 68, 74, 87 | 17.2, 18.6, 22.1 |
| etcd writes its database every 10 s instead of every second | 2.46, 2.41, 2.50 | 75, 74, 87 | 15.9, 15.4, 18.7 |
| The log's extents are initialized in advance | 1.83, 1.80, 1.98 | 93, 68, 48 | 14.7, 10.5, 8.1 |
| The commit budget, once it is exhausted | 0.81, 0.87, 0.82 | 98, 94, 95 | 6.8, 7.1, 6.7 |

One user at about 3 tokens/s cost 13.9, 9.8 and 12.1 KB a token in the first three rows, with one run each. Each of those
tokens is a sync of its own, so the extents gain nothing there that I could measure.

The database was only a sixth of the writes. I had overlooked the largest part,
ext4's journal: etcd preallocates
its log with `fallocate`, so every sync that reaches a new block converts an extent, which is a journal commit of 12 KB.
Writing zeros ahead of etcd would race with its writes and could destroy the log. `MADV_POPULATE_WRITE` only marks pages as
dirty, so it cannot. A trace of 100 s then showed 3.4 MB of entries, 4.8 MB from rounding 1,174 syncs up to blocks, 3.5 MB of
zeros, 2.7 MB of database and 58 journal commits.

Only fewer commits reduce that rest, and they delay tokens.

| Option | Result |
|---|---|
| Always wait 60 or 120 ms for each running answer | 2.3 and 1.7 KB a token against 2.5, in one run each at 33 to 42 tokens/s. It lengthens the gaps of every peak, although a peak writes only about 20 MB |
| A token bucket | Chosen. Wear accumulates over days, so only a sustained load needs to pay. Without the extents it gave 7.3, 7.4 and 8.3 GB a day |
| Stream tokens before their commit | Not built. A cancellation or a refusal could then end an answer before a token that the client has seen |
| Keep the log in memory | Not built. A power cut takes all three coordinators at once |

I expected about 4 GB a day in the last row of the first table. A trace showed that the database's writes, which include the compaction of the
warm-up, had not fallen, and that first tokens, last tokens and assignments add half as many syncs again.

## Stalls

etcd's Raft loop syncs the log and sends heartbeats from one goroutine (`etcdserver/raft.go` of 3.4.23), and it has no call
that starts an election. In these runs each disk stalls for 1.5 s, with a mean of 5 s between its stalls.

| Option | Elections in 60 s | p99 token gap, s | Largest gap when the leader is killed under 6 answers, s |
|---|---|---|---|
| Election timeout of 500 ms | 12, 9, 12, 8 | 2.1, 3.3, 2.6, 2.3 | 1.00, 1.02, 0.79, 1.19, 0.99 |
| Election timeout of 2 s | 0, 0, 0, 0 | 2.4, 2.4, 2.0, 2.1 | 2.99, 2.24, 3.09, 3.18, 2.81 |
| 500 ms, and members are suspended during a reported stall (chosen) | 0, 0, 0, 0 | 2.5, 2.6, 2.8, 2.2 | 0.94, 0.82, 0.94, 1.03, 0.96 |

I expected shorter gaps, but at this rate an election costs about as much as the stall that it avoids. The gain appears when
stalls overlap, because a vote needs a sync too. With a mean of 1 s between stalls, one run each gave 20 elections and a p99 gap
of 12.2 s before, and 1 election and 5.9 s after. Earlier kills under 25 answers gave 1.0 to 6.5 s without suspension and 1.4 to
2.6 s with it, while other jobs took the cores, so I repeated them alternately with the lighter load of the table.

The first version would have kept a leader with a dying card forever, although the followers had good ones. A leader that stalls 4
times as much as both followers now loses its protection: with stalls on its disk only, one election moved the leadership away.

## Switches without IGMP snooping

I checked docs/guide/wiring.md with a generating station in network namespaces, using its `tcpdump` command with the station's port.

| Position of the capture | Packets, of at most 10 |
|---|---|
| A free port of a snooping bridge with a querier | 0 |
| The same bridge without snooping | 10 |
| The users' network, behind a second bridge that snoops but has no querier | 10 |
| The users' network, behind a router, through which `/healthz` answered | 0 |
| All four with `use_multicast = false` | 0 |

No real switch, access point or SD card was tested.
