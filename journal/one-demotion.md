# At most one demotion takes effect

## The problem

Under [the first rule](demotion.md), one sample against one peer evacuated a coordinator, and nothing limited how many were evacuated. Answers then [moved past their standbys](bugs/move-past-standby-recomputes.md),
[one owner was left](bugs/hold-time-leaves-one-owner.md), and [a past lag refused clients](bugs/past-lag-refuses-clients.md).

## The design

A coordinator still reports its own lag, now with a rank. Each replica selects one of the reported demotions, and treats the other coordinators as ready. Only the assigner's selection moves answers.
The replicas can disagree about two demotions that begin in the same heartbeat, which costs the second coordinator its prompt slices and may show in `/v1/status`.

| Option | Result |
|---|---|
| The leader's demotion goes first | Failed in `AnswersOfTwoCoordinatorsThatLagTogetherMoveOnlyToStandbys`. The leader displaced a follower that was demoted one heartbeat earlier, so three answers made four moves, one of them past its standby |
| **A replica's lag ranks below a recent lag of the loop or the rounds** | Chosen. It is the only lag that a sick leader causes in a follower. A leader whose demotion is not in effect still transfers its role |
| A second demotion after a delay | Rejected without a trial. It avoids the alternation of two sick coordinators, but an overloaded host would again leave one owner |
| Only lags count towards the limit | Rejected without a trial. A takeover slows the rounds of its new owner, so no demotion begins within 5 s of a death either |

This replaced the ninefold ratio after takeovers, and the engine's halt of 2.5 s after a demotion, which [had gained nothing](demotion.md#the-13b-model).

## The cost

- A second sick coordinator keeps its answers while the first still lags. If the first looks healthy while it is idle, as a slow port does, the two alternate.
- A port that becomes slow just after another coordinator's death is demoted up to 5 s later.
- A replica behind a suspect leader is cut off but not demoted, so its answers move 1 s later.

The rule was tested in virtual time and with `tiny`. Bursts of `13b` prompts and the two sequences of 25 faults were not run again.
