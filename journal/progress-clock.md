# One progress clock for each request

## Problem

Version 0.2.0 refused a request after `refusal_timeout_seconds` of *reported* pauses. The engine inferred a pause from four
timers, and `PauseTracker` added up the reports with two more. With most devices lying, six simulator seeds got a late
refusal or none ([promise-check.md](promise-check.md#late-or-missing-refusals)). Four of them still failed at b24739b. In each, the request
made no progress, but no owner was paused for long enough.

## Options

| Option | Decision |
|---|---|
| Report a pause after three lost blocks | Tried for 0.2.0. Seed 82020743 still did not end |
| The time since the furthest position advanced, with no exception | No. The last prompt of a burst waits minutes for its rows, and 25 long answers recompute for minutes after a power cut |
| Restart the clock when the first recomputation advances | No. A change of owner uses up that one chance, because the new owner reports position 0 and then finds the blocks |
| Extend the timeout for each lost position | No. After a fast recomputation of 4,000 tokens, a real outage would end half an hour late |
| **Deduct 0.5 s for each row that is really recomputed, down to zero, for three times the furthest position** | Chosen. The engine reports its rows, so positions from the cache deduct nothing |
| Keep the clock in every replica's memory only | No. A restarted coordinator 0 becomes the assigner again, with a clock of zero |
| Store it in a key of its own | No. The assignment has room for it, and it is written only while a request stalls |

The engine tells whether a prompt has its turn. A decoding answer always has. The engine's pause reason still moves requests
and informs clients, but no refusal depends on it any more.

Two mistakes were found by tests. A restarted replica took the owner's whole row count for new recomputation, and so lost the
stored time. A prompt that fits no peer station had no pause reason while a peer was ready, which 0.2.0 never refused either.

The clock stops at half a timeout beyond its stored value. Otherwise a store that can be read but not written would get
finished answers refused when it recovers.

## Results

| Seed | b24739b | With the clock: length of the whole run, in virtual seconds |
|---|---|---|
| 82020743 | Never ends | 29 |
| 82015187 | Ends at 64 s | 16 |
| 8200015157 | Ends at 51 s | 15 |
| 8200045751 | Ends at 43 s | 40, with other users and another weight format |

These seeds, and 1,200 new outage seeds, passed the simulator's check of P4 as it was. That check then changed with the
promise: a prompt that reaches a new position has advanced, and another prompt may wait behind it. Seeds 81041129 and
8100047753 had failed at b7ac3ad in that way, with a slow prompt that did advance. The margin of 30 s is unchanged.

## Cost

A pass that takes longer than `refusal_timeout_seconds` now refuses its requests, although it would end. The default is 120 s.

## Requests that wait behind a stalled one

In seed 91016243, five of nine devices lied. An owner reported its pause only some seconds after it got a job, lost its requests
for that, and then seemed ready again. The five requests moved in a circle, and the clock of a request ran only while it was
first in a pass or its owner was paused. They would have been refused one at a time, and one had no refusal after 42 s.

| Option | Decision |
|---|---|
| Run every clock while no request advances | No. With slow passes, the waits of a started prompt would add up although the station works |
| Refuse all requests when none has advanced for one timeout | No. One request that cannot be computed would take the others with it |
| The same after two timeouts, counted only while some clock runs | Chosen, and [later removed](bugs/stalled-requests-refuse-queue.md), because two such requests took the others with them |
