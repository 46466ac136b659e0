# Pacing the first answers of a burst

## The problem

A burst ends 280 passes after its last prompt. While the prompts ran, the first one or two answers got a pass every 0.5 s, because their rounds have priority. Each such pass reads all shards, which cost the prompts 0.135 s:
one answer lowered their rate from 53 to 38 rows/s. The early tokens save little later, because a pass with fewer rows is not much shorter.

All figures are from 14 boards with AVX2 on a shared Emerald Rapids, with gigabit links, two liars and stalls. A temporary build logged each pass and the devices' multiplications.

## The design

An owner delays its next merged pass until the token gap would be 1.9 s. [rounds.md](../docs/design/rounds.md#prompts-or-answers) has the rule.

- **The delay is part of the wait for the other owners.** My first version paused before that wait. The owners then started apart, with 1.2 owners in a merge, and each read the shards for itself. A delayed owner now announces that it is
  ready, and starts when any peer does. An owner that must not pace, or one of 0.5.0, therefore takes the others along.
- **It counts users, and not prompts.** One user's many requests, or one long prompt, slow nobody's answer further.
- **Only the first 64 tokens are paced.** [prompt-priority.md](prompt-priority.md) found that the last answers of one wave must not wait for the prompts of the next.
- **The delay is at most 1 s,** because the slowest passes beside prompts take 1.8 s, and a gap must stay below 3 s.

## The gain alone

This is one burst on 40 layers, with seed 7, in which pacing was switched every 7 s. The unpaced figure is the mean of the windows before and after.

| Answers | Prompt rows/s: paced, unpaced | Answer tokens/s: paced, unpaced |
|---|---|---|
| None | 53 | |
| 1 | 48, 38 | 0.7, 2.1 |
| 2 | 48, 38 | 1.3, 4.9 |
| 6 | 39, 35 | 3.9, 8.3 |
| 12 | 42, 31 | 7.2, 11.9 |

The largest token gap was 2.05 s. Over the 60 s in which this applies, the prompts gain an estimated 11 s, and the deferred tokens cost 1 to 4 s later. The cost is that a paced answer streams at a third to two thirds of its former rate. No whole burst on 40 layers was timed with and without this change alone.

**I first rejected pacing, from bursts on 4 layers with scaled times.** Six pairs gave a last first token that was earlier by 0.6 s of 7.8, and a p99 that was shorter by 0.15 s of 12.8, which is within their noise of 0.3 s.
A stall is ten times as long there, relative to a pass, and I had judged by the p99, which has the noise of the whole job. The rate of prompts within one run resolves the effect.

## What the timeline did not support

| Idea | Result |
|---|---|
| The devices idle while prompts remain | With three prompts on 40 layers they use 82% of their CPU time, and are stalled for most of the rest. They multiply 4% more than the prompts need |
| Fewer lanes of prompts, with more rows | 4 layers, without answers: 8.3 s with 4 lanes, 9.0 and 10.0 s with 2, and 12.9 s with 1. The devices' CPU time was the same |
| Six lanes of prompts | 40 layers: 43 and 46 rows/s, against 48 |
| Owners end their prompts at different times | They do, by up to 2 s of 8 on 4 layers. Slices and the answers' full passes then keep the devices' kernels busy for 65 to 75% of the time, against 78% before |
| A bulk step after 8 others on a device, in place of 2 | No gain in one burst |
| Three merged lanes for 25 answers | A pass takes 71.3 ms in place of 65.7 on 4 layers |
| Two merged lanes for 9 answers | 35.5 ms in place of 33.8 |
| Attention tasks that do not yield; or of 30% of the size | 67.7; 68.7 ms in place of 65.7 |
| etcd, the self-check and the control loop preempt the engine | They take 8% of an owner's core on 40 layers. On a core of their own, the median pass took 456 ms in place of 464, with short contexts and no stalls. A higher priority for the engine gave 464 |

The times of passes are from settings that alternated within one run, with standard errors of 1 to 2%. On 4 layers those three threads take 17% of the core, because most of their work is per pass. Such a model therefore overstates the owners' skew.
