# Overload

## Problem

250 simultaneous requests must queue fairly per user without loss of throughput, and requests past the queue limit
must get status 429 at once. The queue ([docs/design/scheduling.md](../docs/design/scheduling.md#the-queue)) had been tested under that load
only in virtual time, without HTTP, etcd or the engine.

## The test

`tests/api/test_overload.py` sends 190, 40, 14, 5 and 1 requests from five users to a running station, the heaviest
user first. The devices are stopped meanwhile, so the queue's state does not depend on the machine's speed, and a 429
that waited for the queue would never arrive.

| User's requests | The heaviest user's finished requests when that user's last one finished | With a FIFO queue |
|---|---|---|
| 1 | 12 | |
| 5 | 17 | 190, and the test fails |
| 14 | 25 | |
| 40 | 55 | |

The heaviest user holds all 12 running slots at the start, which explains the offset. The test found no bug.

## Throughput

`python3 tools/fleet_benchmark.py overload --model small --max-tokens 100`, commit 5aec486: 250 requests with the
prompts of `peak`, without follow-ups or faults, on new seeds. The whole station and the clients shared one virtual
machine with 8 cores (AMD EPYC, family 26). The runs alternated, and all 150,000 tokens equal the reference.

| Simultaneous requests | Tokens/s | p99 token gap, s |
|---|---|---|
| 25 | 116, 164, 143 | 0.41, 0.19, 0.24 |
| 250 | 236, 232, 186 | 0.58, 0.52, 0.60 |

Throughput rises, because 96 requests run at once (`max_jobs_per_owner = 32`) and share each round. The cost is a
longer gap in every running answer. A lower `max_jobs_per_owner` reverses that trade-off.

## Limits

- A running request is never preempted, so a new user waits until one answer ends.
- One user may queue 512 requests. With `max_queued_requests` at or below that, one user can fill the queue.
