# Changing the model of a running station

## Problem

A model change took about 10 commands for each station: a copy to each coordinator, a wait for idle time, and a
simultaneous restart. A request that arrived before the restart was refused after it, and a finished answer that
its client had not yet read gave status 410.

## Options

| Option | Why not |
|---|---|
| Drain, answer new requests with 503, and restart the process | It loses no acknowledged request, but a 13B switch takes minutes, and OpenAI's clients retry twice. Users would see errors |
| Hold new connections unacknowledged until the switch | Clients and proxies time out without response headers |
| Run both engines at once | Neither a device nor a coordinator has the memory for two models |
| **Replace the engine inside the process** | Chosen. The store, the log and the API stay. The API tokenizes for the new model while the engine finishes the former one |

None of the rejected options was built.

The state is one store record, so no step depends on the operator's connection. Every submission is conditional on
that record's revision. A coordinator that sees the new model and no active request of the former one therefore
knows that none can follow. A submission that loses this race is tokenized again.

Coordinators copy only from one that has checked the whole file. Copying from a partial file would overlap the
upload, but two coordinators could then pass a damaged byte back and forth.

## Traps

- An unread request yields to any request with a reader. The readers of the new model wait for the unread requests
  of the former one, which would be a deadlock. Waiting requests no longer count as readers.
- Fourteen shards of 1.14 GB need more than the 120 s refusal timeout on SD cards (an estimate). Time in a switch or
  a drain has its own limit of an hour.
- A former model's answers need its tokenizer. A coordinator keeps a model file with only that section.

## Measurement

From `tiny` to `small` (64 MB) on 17 containers with 6 clients that never retry, on a machine whose cores were
oversubscribed about three times: 9 s for the command, no error, and 7.5 s without a token. Of those, 5 s are the
delay after which devices follow a new model. Five later runs under more load took 13 to 18 s, with pauses of 10 to
12 s. A 13B change was not measured.
