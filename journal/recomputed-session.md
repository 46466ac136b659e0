# The 24 s gap with 42 recomputed tokens

One `burst` of commit 3606959 on `13b` with gigabit links had a token gap of 24 s. It recomputed 42 tokens, although no
coordinator was killed. Its logs were not available for this analysis.

Only a takeover recomputes fewer than 64 tokens, so a request had moved, and its standby lacked the open block. That commit
ranked such a session as a new prompt, with as few as 8 rows a pass. Six passes of about 4 s would give the 24 s.

## Experiments

They ran the same burst (seed 5501, 16 tokens, prompts of 6%) on `small`, which has a tenth of the bytes. Links had
100 Mbit/s and switch queues 105 KB, so passes took about as long as on `13b`. The machine was overloaded.

| Fault | Commit | Answers taken over | Recomputed tokens | Largest gap, s |
|---|---|---|---|---|
| None | 3606959 | 0, 0, 0 | 0, 0, 0 | 3.6, 4.1, 2.6 |
| A follower's etcd member stops for 5 s, early in the answers | 3606959 | 2, 4, 8 | 0, 0, 0 | 7.6, 8.4, 9.5 |
| The same, one or two passes before that coordinator's first answer ends | 3606959 | 7, 8, 8 | **43**, 189, 208 | **15.8**, 9.6, 12.4 |
| The same | f26b508 | 8, 8, 9 | 0, 0, 0 | 13.3, 11.9, 14.6 |
| None | f26b508 | 0 | 0 | 12.4 |

**The first guess was not confirmed.** It was that the replies to 128 rows overflow the switch queue, and a heartbeat then waits
for TCP's retransmission timeout. The queues did drop 83,000 packets in the three runs without a fault, but no coordinator
was ever unreachable, and `ss` showed no connection between coordinators in backoff.

**A stall of the store reproduces it.** An owner generates ahead of its commits. When it computed an answer's last token, it
told the standby that the session had ended, and the standby dropped its copy 1 s later. An owner without its store loses its
requests after about 3.5 s, so the standby took over an answer whose last tokens were not committed and whose cache it had
just dropped. In the first such run one answer waited 15.8 s for its last token. A slow disk stalls etcd in this way, and
needs no links, which also fits the 9.66 s on loopback in [tail.md](tail.md). That the original run had such a stall is an inference.

## The fix

The standby now keeps its copy until the request log stops the job, which it does once the outcome is committed. Keeping ended
copies for 10 s was the simpler option, but their blocks would then exceed the devices' memory plan for that long. A session that
must be recomputed also goes before all prompts.

The gaps of f26b508 have another cause, as its run without a fault shows. They all follow an answer's first token, when its
rounds queued behind those of prompts that had been admitted before any answer started.
