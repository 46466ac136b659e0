# Token gaps above 5 s beside a flapping link or a paused store member (open)

- **Found by.** Fault sequences of the developers (models), [first](../demotion.md#two-sequences-of-25-faults) with gaps of 9.8 s and 5.8 s.
- **How it showed.** With 14 boards and 25 streams on four cores at a load average of about 200, 2 of 20 further runs had a gap above 5 s. The others had gaps of 3.0 to 5.0 s. Every token equalled the reference.

## The paused store member: 5.3 s

The etcd of coordinator 1, the leader, was paused. Ordinary gaps were up to 1.3 s.

| Time, s | Event |
|---|---|
| 0 | The last token of coordinator 1's answers is committed |
| 2.4 | It is demoted, because its replica lags by over 1.7 s |
| 2.6 | Its 12 requests move to coordinator 2. Coordinator 0 was demoted until 0.1 s earlier, for the previous fault, and gets none |
| 5.3 | Their next tokens arrive. The following gaps are 1.5 to 1.9 s |

The gap is the sum of the detection time and about one and a half passes of the new owner. A moved answer probably waits for the running pass, and then needs one of its own; the logs have no pass times.
So gaps above 5 s start where a pass takes about 1.5 s.

## The flapping link: 7.2 s

The link of coordinator 0, the leader and the assigner, was down for 0.6 s in every 1.2 s. Ordinary gaps were up to 2.2 s.

| Time, s | Event |
|---|---|
| -3.1 | The demotion of coordinator 0 ends, although its link still flaps. Within 15 ms it moves all answers of the healthy coordinator 1, which it does not hear. They all end on coordinator 2 |
| 0 | The last tokens are committed |
| 1.7 | It hears coordinator 1 but not 2, and moves all 25 answers of the healthy coordinator 2, about half of them to itself |
| 2.5 | It is demoted again |
| 3.0 | Coordinator 1 moves those answers to itself |
| 5.4 | The answers that moved once continue |
| 7.2 | Those that moved twice continue |

The silence of a connection exceeds the 1 s after which a peer counts as lost, probably through TCP's retransmission delays. The two connections reach that limit in different ticks.
In between, the assigner counts a majority, and takes its own fault for the loss of a peer. Its transaction is committed when the link returns.
The logs do not show why the second move cost another 1.8 s. A recomputation [past the standby](move-past-standby-recomputes.md) would explain it.

## Tests

All three are expected to fail. No fix was tried.

| Test | What it shows |
|---|---|
| `OverloadedStationTest.KnownIssuePausedStoreMemberCausesATokenGapAboveFiveSeconds` | Slow devices give ordinary gaps of up to 2 s. With the fault, 11 of 72 seeds have a gap of 5.0 to 5.4 s |
| `OverloadedStationTest.KnownIssueFlappingLinkCausesATokenGapAboveFiveSeconds` | The same with store delays of up to 0.3 s: 22 of 72 seeds, with 5.0 to 7.7 s |
| `DemotionTest.KnownIssueFlappingAssignerMovesTheAnswerOfAHealthyOwner` | The wrong move of the logs, after one outage of about 1 s |

The simulator's flapping link shows another cause than the logs. In the five seeds that were read, no healthy owner lost an answer, and the flapping coordinator was demoted only as the gap ended, or not before its end.
The simulated store drops a call without a link, where etcd delays it. That hides the wrong move, so the third test holds the commit back instead.
