# Undelivered answers

## Problem

Above its size limits, 0.4.0 deleted the oldest finished requests of a user above the quota, read or not. An acknowledged answer that nobody had seen was lost, and its
resume got 404. Bounded storage must then refuse new requests instead. [An earlier attempt](bugs/batch-evicts-unread-answer.md) did that, and was removed after it failed in four ways.

## Decision

A submission also writes the key `request/ID/undelivered`, and a delivery deletes it. While the key exists, only the retention period deletes the request.

| The earlier failure | Now |
|---|---|
| Six users' abandoned streams got everybody refused for a day | Beyond the shared 48 MiB, each user has a reserve of 100 KiB, which holds three prompts of 8,192 tokens. 32 MiB cover 327 such users |
| Restarts reset the ages, so nothing expired | The store has a `retention_clock`: the ages of about 100 outcomes, which the assigner advances by the time that it has seen pass. It can only understate an age |
| Answers that were read through an older coordinator counted as unread | The key is written only at cluster version 5. Earlier requests keep the terms under which they were acknowledged |
| A write to a dead link counted as a delivery | The client's host must have acknowledged every byte (`SIOCOUTQ`), and must not have reset the connection, which Linux does when a program closes with unread bytes |

## Options that were not built

| Option | Why not |
|---|---|
| Keep every answer for the whole period, read or not | No delivery is needed, but one key with 4,000-token prompts would be refused after about 1,400 requests a day, although it had read them all |
| An explicit acknowledgement by the client | OpenAI's clients send none |
| A limit for each user that shrinks with the square of the free bytes | After 300 users who abandon all that they can, it allows 0.5 kB, which is less than one request |
| Calendar time for the ages | Boards have no reliable clock, and a jump would delete answers |

## Costs and limits

Each request has one more write, for its delivery. The bound of the requests that cannot be deleted rises from 48 to 80 MiB.

A delivery is known only when the client sends its next request or closes the connection; [a timeout is none](bugs/timeout-counts-as-delivery.md). If the coordinator ends first, the answer stays
until it expires. In the other direction, a client or a proxy that has taken the whole answer from its socket and then loses it has still received it.
