# Finishing the answers of a dark station

## Problem

At 0f04fac, none of a dark station's 18 acknowledged requests finished, and its users had to type another station's address. Answers are exact, so any
station can finish one. But the only party that has the request and is still alive is the client, and a client is not trusted: a token that it supplies must never be delivered,
stored or cached as the model's.

## Options

Only the last was built, so the costs of the others are estimates.

| Option | Why not |
|---|---|
| Copy each request to a peer before it is acknowledged | A wide-area round trip for every question, and every prompt leaves home even on a quiet day |
| The client repeats the body with the seed, and the peer computes the answer from its start | Safe, but the user waits for the whole answer again, up to 3 minutes at the speed of `13b`. The peer's system prompt, defaults or date can also change the prompt |
| The peer checks the client's tokens in one prefill | It needs the LM head and the sampler for every row, which is a new kind of pass. The prompt has the same problem |
| A MAC with a key that stations exchange | A peer that restarts while the home is dark lacks the key, and a removed station keeps it |
| **The home coordinator signs the resolved request and its committed tokens** | Chosen. The peer already has the home's CA, and already trusts its tokens |

A signature every few tokens would be cheaper, but the tokens after it would then be computed again without a comparison. Each update therefore precedes the events that it covers. That is at most one
P-256 signature for each commit and stream, and only for a client that knows a peer. Its cost on a board was not measured.

The second option remains as the slow path of the same route: the peer suppresses events up to `Last-Event-ID`. It serves requests with log probabilities, which would otherwise need them signed too, and
a client whose last coordinator sent no updates.

The peer keeps the request's id and time. A stream then has one id in all its chunks, which clients that merge chunks may rely on, and the routes of `/v1/requests` need no translation.

## Which keys may travel

A first design let the client try its key at every peer. That would have sent a station's administrator key, which commands use by default, to 39 other stations. A token signed by the home
in place of the key could not be revoked while the home is dark. So a key goes only where it is valid already: a member key to its cooperative, and an administrator key to a station of the fleet file that proves that it has
the same one. The proof includes the prover's name, because a peer could otherwise return the proof that it has received. For the same reason, a client that has moved to a peer signs no operator token for it.

## Results

With three stations on `tiny` and every node of one killed, two proxies finished all 18 acknowledged and all 6 new requests, against none of the 18 at 0f04fac. All 1,920 tokens equal the reference.

A stopped station closes no connection. With three stations at the speed of `13b`, 80 ms apart with 1% loss, and prompts of about 200 tokens, the largest token gap of its six answers was 17 s at the median and 24 s at most. About 13 s of that
are the client's timeouts, 2.5 s for the stream and 5 s for each other coordinator. Trying those two at once would save 5 s, and was not built.

The host of a delegated job drops it when the home is silent, and the continuing station has another cache scope, so the answer's cache is computed again. That is one prefill of the question and the answer so far. Adopting the hosted cache would need
a scope that both stations can name.
