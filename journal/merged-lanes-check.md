# An independent check of merged lanes, the narrow cache and the TLS records

An independent tester (a model) read and ran commit 719112ea.

| Check | Result |
|---|---|
| Simulator: 2,400 ordinary seeds, and 400 each with bit flips, code damage and attrition | No violation |
| Simulator: 1,900 seeds with a sick coordinator | 4 token gaps of 3.2 to 3.6 s, against a limit of 3 s: seeds 5001000251, 5001000648, 5001001185 and 5001002219. A build from before be3dc5f fails 2 of 1,500. Open |
| `promise_check`, 2-layer 5-bit `13b` with merged lanes: two liars, kills and pauses | 11,674 tokens. P1, P2, P3 and P5 held |
| `promise_check`, `tiny` with a narrow cache of 100 kB per coordinator: the same faults, and a kill of all nodes | 23,366 tokens. The same promises held, and evidence of wrong attention values was verified |
| Reading previews, restarted inputs and accusations | No path from an unchecked value to a token, a block or an accusation was found |
| Reading the TLS record layer: nonces, key updates and limits | No defect was found. `TlsConnectionTest` now covers the limit on short records |
| Reading the planner | A prompt waited for an answer pass even if no answer was runnable. It now gets its own pass |
| `WaitingPromptsLeaveRoomForATakeover` with `CODEDLM_TEST_SCHEDULER_SEED` from 1 to 64 | 29 seeds count 2 to 5 repaired shares, with correct answers. Losing the owner after 1, 5 or 20 tokens makes no difference. The fixture's devices held 35 blocks and not 36: it omitted the larger first blocks, and took the estimate of the shards for exact. With both corrected, all 64 pass in both arithmetic versions |

Neither run of `promise_check` exercised P4 or P6. `RoundEventTap` shows what the simulator reaches: 600 seeds had 104,370 merged rounds,
658 partial inputs, and 427 restarted inputs, of which 128 had no liar.
