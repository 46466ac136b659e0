# Abandoned work and fair slots

## Problem

At 3606959 nothing stopped a request whose client had gone. One timed-out call of OpenAI's Python client left three
copies running, and 200 such calls held every slot through a key revocation and a restart. Another user's question
waited 26 s behind a batch, against 0.2 s on an idle station. An acknowledged request must still end in an answer or an
explicit refusal, so dropping it is not an option.

## Options

| Question | Chosen | Rejected, and why (none of these was built) |
|---|---|---|
| Who knows that a request is read? | Each heartbeat lists a 32-bit hash per read request, and every replica times the rest | A key in the store costs a commit per reader every few seconds. Full ids would add 35 KB to each heartbeat at a full queue |
| How does it yield? | It loses its owner. Its full blocks stay cached, so it recomputes at most 63 positions unless they are evicted | A priority in the engine keeps its memory reserved, and the batch planner would need a third class |
| When is a non-streaming call cancelled after a crash? | After 10 s unread, and only while all coordinators are alive | Cancelling on the timeout alone ends the call of a client whose coordinator is merely paused |
| How does a question get a slot? | It preempts the heaviest user, up to 4 running requests | Reserved slots idle at peak, and do not help when memory is the limit. Full max-min fairness lets a second batch interrupt half of the first one's answers |
| Where does a request wait for memory? | In the log's queue, which now knows each memory plan | On its owner, where neither the users' turns nor preemption apply |

A coordinator of 3606959 lists no readers. While one is alive, every request counts as read.

## Results

`small` on a shared x86-64 machine, one run at 96fc829, with a batch of 200 requests of 3,000 tokens.

| Another user's time to the first token | Seconds |
|---|---|
| Idle station | 0.19 |
| The batch is being read | 0.53 |
| The batch has been unread for 11 s | 0.30, 0.48 |

Revoking the batch's key took 0.08 s, with all 200 cancellations.
