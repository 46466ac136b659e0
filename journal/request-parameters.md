# Request parameters

**Problem.** A parameter passed through six types and two message formats, and protobuf skips unknown
fields. An older coordinator or peer would therefore have run a request without a new parameter, and
returned a wrong answer.

**One message.** `InferenceParameters` has one serialized form, whose reader refuses unknown fields. A
new field is written only if it is in use, so plain requests stay readable by every version.

| Reader | Option | Result |
|---|---|---|
| Coordinator of commit 3606959 | A new store format version | Rejected: one such value stops that coordinator's whole mirror |
| | **Another digest in the field `model_digest`** | It takes the request for another model's, and never owns it |
| Peer station of that commit | Both the old and the new job fields | Rejected: code kept only for old programs |
| | **New fields only** | It finds no token limit and returns the job, so delegation pauses between versions |

**Log-probabilities** are committed with their tokens, since a resumed stream must repeat them. A chunk of
128 tokens with 20 alternatives would have about 16 KB (an estimate) and be rewritten by every commit, so
such requests use chunks of 16 tokens.

**Cost.** `sampler_benchmark`, 152,064 tokens, one run on one core of a shared x86-64 machine: 95 µs per token with
no filter, 343 with `top_p`, 178 with `top_k` 20, 123 with a repetition penalty over 4,000 tokens, and 259 with 20
log-probabilities.
