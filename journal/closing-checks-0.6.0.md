# The closing checks of version 0.6.0

A developer (a model) ran these on a 32-core virtual machine. The last product commit is a000d727.

| Check | Result |
|---|---|
| A recorded history against the promises, with the checker of an independent tester (a model) | No violation in 7,645 calls with 46,534 tokens and 65 faults, on board agents, with a peer station, and with a miscomputing coordinator. Its timing and stale-read phases passed, and it detected five planted violations. It uses `tiny`, and does not check promises that need internal state or an operator's commands |
| The 119 scripts of the bugs that testers found in 0.5.0 | All passed. Their support code needed two edits: for a deleted test helper, and for `--trust-adapter-base` |
| `scripts/test-seeds 270410000 100000` | 99,997 passed, with 18,926,835 checked tokens. The simulator's program was built at 70995619, and is byte-identical at a000d727 |
| `./test mutations` | All 150 were detected |
| `./test fuzz` | 25 fuzzers ran 60 s each on shared cores, without a finding |
| `scripts/test-package`, with the rolling upgrades from 0813c3b3 | 13 passed, and one failed as expected |
| `./test tsan` | It finished in 23 minutes: 1,556 passed, 7 failed, 32 failed as expected and 4 were skipped. Only light builds and short simulator runs shared the machine |
| `tests/releases`, for 0.1.0 to 0.5.0 | Part of `./test` |
| The README's commands in a fresh clone | `./run`, `./run --model HuggingFaceTB/SmolLM2-360M-Instruct` and the station's commands passed, with the packages installed and the model in the download cache |
| [The main job](../docs/performance.md#the-main-job) against 0813c3b3 | Measured at 640ea79f, because two later fixes of the clients and of `library add` came while it ran |

## The failing seeds

None had a wrong token or a loss. Both causes are open.

| Seeds | Effect |
|---|---|
| 270416094 | [A recomputation within the fault budget](bugs/idle-block-is-recomputed-within-budget.md) |
| 7270416365, 6270423401 | [A late pause report](bugs/rows-lost-between-heartbeats-delay-pause.md) |

## ThreadSanitizer

| Failures | Cause | Afterwards |
|---|---|---|
| Five tests of operator commands | All 11 reports have the same two stacks: `ASN1_STRING_set` and `ASN1_STRING_cmp` in concurrent TLS handshakes. OpenSSL's `ossl_x509v3_cache_extensions` publishes a certificate's cached extensions with an atomic flag, which the uninstrumented library hides from the sanitizer | With a suppression for that function, all five passed without a report |
| `test_pieces_of_the_largest_text_fit_into_a_boards_spare_memory` | The sanitizer's shadow memory counted against the limit | It is skipped under sanitizers, like the other tests of memory |
| `test_proxy_gives_no_record_of_another_copy` | It did not wait until the restarted peer served requests | It waits for the first record, and passed |

## What the fixes cost

| p99 of the main job, as a multiple of that of 0813c3b3 | Seeds | Ratios |
|---|---|---|
| After the speed work, at 6f4ff8d5 | 27101 to 27103 | 0.79, 0.84, 0.83 |
| After the later bug fixes, at 640ea79f | 27501 to 27503 | 0.96, 0.83, 0.82 |

Two pairs show no cost. In the first pair, the host withheld 3.7% of the CPU time from the new version, and the kernels alone ran at 66 tokens/s against 89 in the old version's run. The third pair had as much withheld time and no such loss,
and the first was not repeated, so its cause is not established.
The largest token gap after the loss of the leader is 0.1 to 0.2 s longer than with 0813c3b3, and was 0.15 to 0.2 s shorter at cf3d7587; the cause was not examined. Each bug's file has its other costs.

## What the last testers found

Nine new testers (models) checked the last fixes and the parts that earlier ones had left out. None found a wrong token of the coded core.

- **Each of three rounds of changes to the documents' layout rules caused regressions,** and so did the narrowing of one rule afterwards. A layout that prints like another cannot be read rightly in both cases, so more rules move the error.
- Heartbeats during a slow load of the model caused two regressions, and were [reverted](bugs/key-derivation-stops-heartbeats.md).
- The fix for a hidden outage [refused long audits](bugs/short-outages-refuse-required-audit.md), and needed a second one.
