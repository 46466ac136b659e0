# The closing checks of version 0.5.0

The states below are those of that version.
A developer (a model) ran these on a shared 32-core Xeon virtual machine, at a load average of 100 to 190. The last product commit is e12498f1. Its only product change since 6df61465 is
the [fix of a hang](bugs/residency-wait-never-ends.md) that these checks found, and most checks were not repeated on it. The [promise check](promise-check.md) has its own entry.

| Check | Commit | Result | CPU, min |
|---|---|---|---|
| `scripts/test-seeds 460000000 100000` | 33,200 seeds at 6df61465, and 66,800 further ones at e12498f1 | 100,000 seeds with 18,835,568 checked tokens. 12 failed, none with a wrong token or a loss | About 0.28 s for each seed |
| Seed 151017498 | 6df61465 | Passed | |
| Store seeds 2,000,000 to 2,004,999 | 6df61465 | Passed | |
| `./test mutations` | 6df61465 | All 142 were detected, and at e12498f1 that of its fix | 51 |
| `./test fuzz` | 6df61465 | 25 fuzzers ran 60 s each on shared cores, without a finding | 13 |
| `./test package`, with the rolling upgrades from 0f04fac | 6df61465 | All 14 tests passed | 65 |
| The tests of `./test tsan`, in two pytest runs | 6df61465 | No process reported a race. Of 1,182 tests, 1,124 passed, 6 failed, 10 were skipped, and 42 did not finish in time | 303 |
| `tests/releases` | 6df61465 | All 7 tests passed, for 0.1.0 to 0.4.0 | |
| The README's commands in a fresh clone | Both | `./run` and the station's commands passed, with the packages installed and `CODEDLM_WARNINGS_AS_ERRORS=ON` for the compiler cache. `./run --model` got a 404 from this machine's mirror of Hugging Face, so it is unchecked. `./test` was not run there | |

## The failing seeds

| Seeds | Effect | State |
|---|---|---|
| 460002092, 7460004455, 40460000892 | [A request got neither a token nor a refusal](bugs/residency-wait-never-ends.md) | Fixed in e12498f1 |
| 5460001871, 20460000433 | [Token gaps of 3.4 and 3.7 s](bugs/disk-wait-hides-broken-link.md) | Open |
| 20460001919 | [A refusal within the fault budget](bugs/repair-waits-for-withheld-share.md) | Open |
| 460003691, 6460006199, 20460004424 | [No reported pause beside more than f liars](bugs/recomputations-hide-pause.md) | Open |
| 40460001982 | [No reported pause beside a quarantine](bugs/quarantine-hides-pause.md) | Open |
| 20460012707, 5460002901 | A token gap of over 3 s, or no reported pause, as in the rows above. Their causes were not examined | Open |

## ThreadSanitizer

The unfinished tests are 16 of `test_node_faults.py`, 12 of `test_cache.py`, 6 of `tests/fleet`, 3 of `test_benchmark.py`, 2 each of `test_main_job.py` and `test_spread_prompts.py`, and `test_library_answers.py`.
None of the failures was repeated on idle cores:

| Test | Failure | The station's logs |
|---|---|---|
| `test_every_answer_that_a_coordinator_changes_is_flagged`, all three cases | An error in place of a completion | Coordinators were repeatedly demoted for lack of CPU time |
| `test_library_reaches_every_coordinator_and_serves_through_failures` | A 503 from an unavailable store | The same |
| `test_model_changes_under_load_without_any_error` | A 503, because the station had changed its model | All three coordinators were demoted for lack of CPU time |
| `test_answer_leaves_a_demoted_coordinator_and_the_station_page_names_it` | The page showed coordinator 0 as ready | It had been demoted. The cause of the failure is unknown |

## What a first pass found

- One of 10,800 seeds at aaf6a225 found that [a paused leader blocked audits](bugs/paused-leader-blocks-audits.md). It is fixed.
- Two mutations no longer matched their source, so the `format` stage now checks all patterns. Five did not compile with warnings as errors.
- Two tests had stopped reaching their safeguards, the restart of a down round and the stall probe. Other tests detect those mutations.
- No test reaches a lane's wait before the wavefront's last block, because the preview of the last tile shares a task with the secret check. It has no mutation.
- `round_replies_fuzzer` failed on the empty input, because it did not interleave gate and up.
- In one run of `test_loaded_peer_stations_are_upgraded_one_node_at_a_time`, a stream broke and had to be resumed; all tokens were right. The load average was above 200, and the coordinators lacked CPU time.
  The logs did not show the cause, so the test now reports it.
- A wrong preview can restart a down round once for each row group: 19 times for a pass of 100 rows in groups of 4. Each restart sends the blocks again.

## Making the checks cheaper

| Option | Result | Kept |
|---|---|---|
| Mutations in parallel, each worker in a copy at another path | Unity files have absolute paths, so the compiler cache missed every test program | No |
| Each worker mounts its copy of `src` and `build` at the original path | It compiles only what its mutation changes | Yes |
| A profile-guided build of the simulator | 13.5 against 15.2 CPU seconds for 80 seeds, in one run, and 26 CPU minutes for the build | No |
