# The test suite: fitting 2 cores, and fault tests without timing

All times are from a 32-vCPU machine that other builds and benchmarks shared (load average 20 to 80),
so they are upper bounds.

## Build and lint time

`./test` must finish within 90 minutes on 2 cores, which is 180 CPU-minutes. The first version compiled
and linted each file separately. With 115 source files, clang-tidy took 24 CPU-minutes and the ASan build
30, and the project was about to have 300 files.

CPU seconds for single files:

| File | Parse only | -O3 | ASan, -O1 | ASan, -Og | ASan, -O0 | clang-tidy | clang-tidy, one check |
|---|---|---|---|---|---|---|---|
| `block_cache.cc` | 1.9 | 4.3 | 6.4 | 4.5 | 5.6 | 7.9 | 2.8 |
| `tls_transport.cc` | 5.1 | 10.2 | 24.3 | 14.8 | 17.0 | 13.0 | 5.8 |
| `ask_command.cc` | 5.8 | 17.9 | 34.2 | 21.1 | 17.6 | 18.3 | 6.5 |

clang-tidy 14 matches its checks against system headers too and then discards the findings, so its cost
follows the headers and not our code.

| Option | Result | Kept |
|---|---|---|
| -Og instead of -O1 for sanitizers | 30 to 40% less compile time; -O0 is no faster | yes |
| Drop the 11 slowest low-value checks | 7 to 40% less, and fewer checks | no |
| `-fdelayed-template-parsing` | 8 to 30% less, and a compile error in each file tried | no |
| Precompiled headers | not tried: they save parsing only, and not clang-tidy's matching | no |
| Unity build for sanitizers and clang-tidy | ASan build, with -Og: 12 CPU-minutes for about 280 files. clang-tidy: 13 | yes |
| Unity build for the release too | false `-Warray-bounds` errors from new inlining, and it hides missing includes | no |

The price is that file-local names must be unique within a directory. There were 7 collisions to rename.

### Second pass, at 320 files

The total had only been estimated, at 70 to 85 minutes on 2 cores. Measured by stage with an empty compiler
cache, it was 75 minutes, and 58% of that was compiling and linting. CPU seconds, one run each:

| Change | Before | After |
|---|---|---|
| Release build: test programs as unity builds at -Og, and `src/cli` as a unity build | 1,751 | 1,263 |
| `arm64`: unity builds at -O0 for all modules but `base`, `kernels` and `model` | 1,173 | 365 |
| `tidy`: a target that only generates the protobuf sources | 1,391 | 884 |

- In ninja's log of the release build, the test programs fell from 526 to 217 s and `src/cli` from 239 to 32 s.
  Each of its 14 files had compiled CLI11. The libraries under test keep -O3 and separate files.
- `tidy` asked ninja for the generated headers, and so compiled 24 libraries with Clang: CMake 3.25 makes a
  custom command wait for every library that its target links.
- The first `arm64` run failed on `-Wsubobject-linkage`, which takes an included `.cc` file for a header.
- The cost: a missing include in a test or a command can be hidden by its neighbours, and a warning that only
  the arm64 optimizer gives in the other modules now first appears in `packaging/build-packages`.
  That was a mistake: the package build ignores warnings, so nobody saw that a false warning in `rice_decoder.cc` stopped `./run` on every
  board. The stage now compiles all three programs with a board's flags. With an empty ccache on a fully loaded 32-core machine, that build took
  2,897 CPU-seconds, where the whole stage had taken 365. Only `./test` still treats warnings as errors.

The sum is now 60 minutes. `peak` is 13 of them, and was left as it is, because it is a fault test. A second
pytest worker was not tried: the cluster stage already keeps 1.5 of 2 cores busy. The `unit`, `cluster` and
`asan` tests passed on 2 cores.

### Concurrent stages on 32 cores

In sequence, the package installation, `unit` and `cluster` alone took 11.6 minutes from a clean checkout with an empty compiler cache.
Most cores were idle during the store's tests and at the end of `peak`. With the compilers at idle priority beside the tests, one run took:

| `format`, `python` | `unit` | `cluster` | `asan`, without its cluster tests | Beside those: `peak`, `tidy`, `arm64` | Whole run |
|---|---|---|---|---|---|
| 7 s | 210 s | 419 s | 240 s | 378, 185 and 132 s | 924 s |

`asan` was one process, `scheduling_test`, which now has 8 shards, and the next longest programs have 4. `cluster` ended with one worker that had reserved three long tests
in a row, so the longest now starts first. The whole run has not been timed since those changes.

## Fault tests

The first idea was to express every fault test as a workload file. A fault at a fraction of a short
workload can land after the last token, or the requests can end before a rebuild does, and the test then
passes without testing anything. Longer workloads only make that less likely. So most tests use traffic
that continues until the test ends it, and each step waits for a state: every client has received more
tokens, a device is excluded, a node has rejoined. One test keeps a workload file, for the runner itself.

With `--no-restart`, a device that crashes is only one more erasure, and every answer stays right. The
tests would have hidden crashes and sanitizer reports, so the checker also reports nodes that ended
without being killed, and the fixture searches the logs.

A failure of our own: each station takes about 400 MB, mostly etcd's preallocated logs, and the first
run of 63 tests left 13 GB behind. Stations of passed tests are now deleted.

### Tests that depended on the machine's speed

Two full runs on 32 cores had each failed in one cluster test, both times because the machine was fast. The cluster tests were then read for races, and run
on 10 shared cores with 7 to 10 workers, at a load average of 60 to 290.

| Test | Found by | Cause | Change |
|---|---|---|---|
| `test_spares_take_over_a_device_and_only_a_secured_one_a_coordinator` | A full run | [Two actions in one second](bugs/actions-of-one-second-misordered.md) | The product orders them by revision |
| `test_interrupted_station_key_commands_can_be_repeated` | Load; then in 6 of 8 runs | The killed creation committed after the revocation had read its revision. The test ignored the resulting 409 | It repeats the revocation once after that conflict, and checks its result. 10 of 10 runs passed |
| `test_every_kind_of_request_passes_its_audit` | Load | Its submission got no request id, while the log shows a starved coordinator that was demoted for its replica | `fetch_json` and `call_api` repeat a 503 that names a demotion. Calls through `send_request` can still fail that way |
| `test_rebuilt_shares_carry_the_sessions` | Load | [A move past the standby](bugs/move-past-standby-recomputes.md) | All coordinators are drained, so a demotion moves no request |
| `test_sdks_continue_through_the_proxy_when_their_coordinator_fails` | Reading | Its 400 tokens could end before it stopped the devices | The devices are throttled until the kill |
| `test_failed_answer_is_shown_beside_the_right_one_with_its_receipt` | Reading | It had about 2 s to export the answer before the page polled the audit | The polls are blocked until the reload |
| `test_published_smollm2_files_match_hugging_face` | A run | The hub's mirror answered 404 for that model | It is skipped after a 403 or 404. A new test compares GPT-2's files, which have no chat template |

A second reader (a model) also compared changed unit tests with their predecessors. The tests of prompt passes beside answers, `EngineDeviceMemoryTest` and `RoundServerTest` are as strict.
The simulator's check for false memory damage skipped whole seed ranges. It now skips only seeds with a bit flip, code damage or a miscomputing coordinator. Without that exception, 43 of 170 audit seeds fail.

## Load tool

It uses a thread and a blocking `http.client` connection per client. asyncio has no HTTP client in the
standard library, and the tool must run on bare machines. An asyncio version was not built.

## What the sanitizer and soak runs found

The first ThreadSanitizer run reported no race, but covered only 168 test cases, of which about 25
start a station. At -Og on saturated cores, one long-context test took over 8 minutes, and the run was
stopped.

The same build aborted in `codedlm replace`, with a `Result` that was valid on one line and empty on the
next. The first guess, a header that changed during the build, was wrong: a clean build failed too. The
disassembly showed the cause. Two modules each defined a `codedlm::StationSpec`, and the linker kept one
`Result<StationSpec>::CheckValue` for both. The release build's tests had not shown it. One type has
been renamed.

In the one-hour soak, coordinator 0's disk use rose by 64 MB in each third, which the growth check allows.
The directory showed that etcd had deleted its first log file, so the use is bounded. One hour is too
short for that check to tell this pattern from a leak of the same rate.

### ThreadSanitizer on 0.4.0

With g++ 12 at -Og, eight workers on eight cores finished 239 of 756 tests in 23 minutes, and five of those timed out.
The cores were saturated, with 70% of the time in the sanitizer's runtime. CPU seconds on `tiny`, one run each:

| Build | `reference`, 350 tokens | A station, three answers of 50 tokens |
|---|---|---|
| Release | 0.02 | 4 |
| g++ 12, -Og | 1.20 | 47 |
| g++ 12, -O2 | 0.51 | 36 |
| Clang 14, -O2 (kept) | 0.09 | 17 |

Clang does not instrument accesses of more than 16 bytes, so it misses a race in which one side is an AVX load or store.
With g++ at -O2 on three cores, `test_threads.py` still timed out.

At e3fc4c0, the Clang build ran all 756 tests in 37 minutes, with six workers on eight cores. No process reported a race.
749 tests passed, and five failed as expected. In the other two, a coordinator became `impaired` for lack of CPU time, and its requests moved:
`test_shares_that_are_sent_in_parts_carry_the_sessions` and `test_damaged_coordinator_repairs_its_cache_and_hands_its_requests_over`.
With the release build and as many workers, each passed 10 of 10 runs.

The stage had two further defects. It did not build `kernels_benchmark`, which one test runs. It also searched only the logs of
`start_checked_station` for reports, and not those of boards, proxies or other stations. Every process now writes its reports to a file.

## Measurements of version 0.1.0

With an empty compiler cache, the default stages needed about an hour on 2 cores, plus the package installation.
That is the sum of these parts, each measured once on a shared AMD EPYC virtual machine:

| Part | CPU, s | On 2 cores, s |
|---|---|---|
| `format`, `python` and the Python packages | 51 | 54 |
| Release build | 1,263 | 632, estimated |
| `unit` tests | 80 | 77 |
| `cluster` tests, half of whose time is `peak` | 2,299 | 1,544 |
| `asan` build | 870 | 435, estimated |
| `asan` tests | | 221 |
| `tidy` | 884 | 442, estimated |
| `arm64` | 365 | 183, estimated |

One soak run of an hour on `tiny` (seed 1028784649, commit `eb66f38`, three shared x86-64 cores) had 434 faults:
69 kills, 75 pauses, 75 partitions, 75 liars and 140 wiped disks. All 1,167,589 tokens equalled the
reference, and no request was refused.

| Peak in each third, MB | First | Second | Last |
|---|---|---|---|
| Coordinator 0, memory | 46.6 | 47.2 | 47.9 |
| Its etcd member, memory | 112.6 | 115.3 | 116.0 |
| Device 0, memory | 21.9 | 22.2 | 22.5 |
| Coordinator 0, disk | 133.0 | 197.5 | 262.0 |

The disk steps are etcd's 64 MB log files. The last peak includes the oldest file just before etcd deleted
it, and the run ended with three files.
