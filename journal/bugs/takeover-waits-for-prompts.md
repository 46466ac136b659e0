# An answer that moved without its open block waited for two passes of prompts

- **Found by.** One of three bursts of 73741fa6 on `13b`, which had a token gap of 10.2 s without a fault of a coordinator. Its logs were lost, so **that this bug caused that gap is an inference.**
- **Cause.** Two coordinators were demoted for slow rounds within a second, so answers moved past their standbys. An answer that lacked more than 16 positions counted as a prompt. It waited for the running pass
  of prompts, and then shared the next one. Each takes several seconds beside answers. Version 0.4.0 demotes nobody.
- **Fix.** Such answers get a pass of their own, of up to 64 rows, with the priority of answers. They no longer wait for their blocks to become resident. For 5 s after a peer has ceased to be ready, slow rounds need three times the usual lag.
- **Cost.** The owner's other answers share the link with those 64 rows. A second coordinator that is really sick can be demoted later: 1.5 s after the first in one logged run.
- **Tests.** `EngineLanesTest.TakeoverWithoutItsOpenBlockDoesNotWaitForAPassOfPrompts` and `DemotionTest.OwnerThatHasJustTakenOverAnswersNeedsALargerLag`, which went when [a limit of one demotion](../one-demotion.md) replaced the larger ratio.
- **Open.** A healthy coordinator can still be demoted, and [the open block is still recomputed](move-past-standby-recomputes.md).

## The first guess: a round that timed out

The gap is about a round's attempt timeout, and an earlier bug had given exactly 10.2 s. But a round that waits for 3 s pauses its owner, whose requests move a second later. One stalled owner therefore gives about 4 s.
Ten would need all three to stall at once.

- A reading of the round runner, the dispatcher, the device's round server, and the repair of multicast and of reply datagrams found no way to lose a request or a reply on a live connection.
- The simulator now fails a run in which any round, also of a prompt, takes 3 s within the devices' fault budget. None did in 1,500 new seeds, with 436,000 merged rounds and 551 restarted inputs. It has no multicast.
- An owner now logs a round that has waited for 2 s. The lines that were examined all came from a port that the experiment had slowed.

So no round repeats its requests sooner than before. The other timers of 10 s do not fit this run:

| Timer | Why not |
|---|---|
| A connection's `dead_peer_timeout`; the longest suspensions of multicast and of reply datagrams | A silent device is avoided after milliseconds, and a suspended path uses TCP |
| `store_timeout`, the protection of a revision, and the HTTP client's timeout | A commit of tokens is repeated after 2 s, and waits for no protection |
| `unread_timeout` | The burst's clients keep reading |
| The balancer's cooldown and rotation, a slice's context, the retry of an evidence file, the retention clock | No token waits for them |
| The wait for a crash report, and the control loop's watchdog | No coordinator crashed |

A pause of the whole virtual machine or of its disk cannot be excluded.

## Reproduction

All runs used three cores of an x86-64 machine with a load average of 70 to 170, and their tokens were not compared with the reference.

The original command, on two layers of `13b` and with the kernel's links, had largest gaps of 1.8, 1.6 and **6.4 s** in three bursts. In the third, two coordinators were demoted 0.6 s apart, probably because other programs took their
cores. Their passes had taken 0.7 to 1.0 s, and the third one's 0.3 s. The burst recomputed 250 positions, and the answers that lacked the most waited for 5 s after their move.

Four layers with links of 100 Mbit/s give passes of prompts about their real length. The next runs slowed coordinators' ports to a twentieth for 2 s, early in the burst. The versions alternated.

| Ports slowed | Largest gap before, s | After, s | Recomputed positions before; after |
|---|---|---|---|
| Two | 9.7, 12.4, 12.5 | 5.5, 7.0, 9.3 | 57, 71, 87; 12, 36, 132 |
| One | 5.5, 3.4, 6.2, 4.2, 5.9, 4.2 | 3.6, 4.5, 6.1, 6.6, 3.4, 5.0 | 21 in one burst; 0 |

With one port the standbys were current, and the change gained nothing. Without any such fault, this setup has gaps of about 4 s. Of the 9.3 s, 3.4 preceded the move, and the rest were probably two passes of takeovers.
The two changes were not measured apart, and not on all 40 layers.

## Not built

| Option | Why |
|---|---|
| The former owner sends the open block, which has far fewer bytes than the replies that recompute it | The new owner would have to wait for a coordinator that may be dead or behind a slow port |
| Abandon the running pass of prompts | It discards seconds of work, and a bulk pass beside the other owners' prompts is still slow |
| No demotion while the pings are prompt and any ready peer has half of the latency | That held in four of five needless demotions whose values were logged, and in none of those with a slowed port. But two sick coordinators would excuse each other, and an overloaded host is weak evidence. A demotion now logs the compared values, so a real station can decide this |
