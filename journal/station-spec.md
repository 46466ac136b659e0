# One versioned spec in the store

**Problem.** The operator's directory was a second source of truth. `station update` ran a distributed transaction from a laptop, with a log
(`unfinished-update/`) that a backup could revert, and each coordinator took the administrator's key from its own files. Ten known issues of 0.4.0 had this
cause: three losses, four returns of a replaced key or certificate, and three of availability. Each earlier fix had added an inference about which copy was
current, and `station_update.cc` had grown from 245 to 955 lines.

**Choice.** [station-spec.md](../docs/design/station-spec.md) describes it. One record in the store has a revision, the coordinators run a pure planner, and
boards pull. The design review estimated that about 700 lines would replace 1,442 and half of `update_check`.

| Question | Options | Choice, and why |
|---|---|---|
| How do `enroll`, `up` and a recovery write without a store? | The higher generation wins; the files name one expected generation; the files have their ancestry | Ancestry, as in a fast-forward of Git. With the first, an old copy that is enrolled three times overtakes the station. With the second, two offline edits in a row never apply |
| What is a revision? | A random id; a digest of the content and the parent | The digest. A directory and the coordinators of 0.4.0 then derive the same generation 1 without a message, and the command and the station make the same rollback |
| Is the first spec a numbered migration? | | No. A migration is a pure function of the store, and the spec comes from files. It is a conditional write that waits for cluster version 5. It needs most voters to agree, because one of 0.4.0 can have missed a key change |
| Who may write it? | The API key; a signature | A signature with the CA key. `etcd_executable` names a program, and a stolen API key could also replace itself and lock the operator out |
| Who runs the rollout? | The command; an elected coordinator; every coordinator | Every one, with a conditional write of each step. That needs no election, and survives the restart of the planner's own board |
| Which key does a coordinator without the store accept? | None but a signature; its copy's, for everything; its copy's, for reads | For reads, as with users' keys. The first would take the station page and `/metrics` away exactly when they are needed |
| Are the model, admissions and HTTPS chains part of the record? | | No. They were in the store already, each with one writer. The model's record fences every submission. In the spec, each yearly renewal and each board swap would make every copy of the directory outdated |
| How are two renewals ordered? | By expiry, as in 0.4.0; by a count | A count, and a renewal succeeds only once it is committed. Expiry failed after the correction of a clock |
| Do manual hosts pull their options? | | No. Their files belong to whatever tool installs them, their services cannot write them, and a station outside a cooperative has no enrollment server. They follow the key and the certificate, and coordinators report what they run |
| Offline `replace --device` | Keep it; refuse it | Refused in a cooperative, where an approval can take the same generation. Elsewhere there are no approvals, so it stays |

**Failures and wrong guesses.**

- The planner's property test found that `--all-at-once` skipped the drain if it superseded a rolling update with a released board. The first rule was "drain unless
  a board is released". Now a board skips the margin check only while the station is drained.
- A repeated command first wrote a new generation whenever a board was outdated, which is true throughout a rollout. It now writes one only for a board that has reverted.
- Confirming all boards at the end of a rollout was rejected on paper. After a move of `data_directory` and a long outage, all three voters would revert to their outdated stores.
- A rollback target in the operator's copy was rejected on paper, because a backup would revive it, as it did `unfinished-update/`. Copies omit the rollout.
- A board's name changes when its coordinator is removed, so a release matches any of its nodes.
- The first planner judged a drain by the coordinator's owned requests, which reach 0 at once. Streams that ran for more than 300 s would have caused a rollback. The record now has the count of waiting clients.
- A coordinator with an old report of a board released it again four times a second, until the next report. A board now reports to all servers as soon as its files change.
- A board that was released on its last report, and then kept running without reports, held the station's drain until the timeout. One of the repeated test runs found it. Such a board is now skipped after 15 s.
- The removal of a coordinator needed a vote among the voters' configurations, with a timer. The spec replaced that.

**Size.** The estimate was wrong. `src/admin` lost about 740 lines of product code, but the other modules gained about 1,500: the record, the signature, the controller and
routes on the coordinators, the boards' trial, and `station export`. `tests/boards` went from 24 test files and 119 tests to 10 files and 66. With 16 tests at a time on five cores
of a busy machine, their times summed to 5,365 s with 0.4.0 and to 2,437 s afterwards, in one run each.

These are all lines of the `.cc`, `.h` and `.proto` files, without tests, fixtures, fuzzers and benchmarks. Commit f7e249f5 has the spec, the cluster version, the
conditional writes, the crash records and the store's decision function. It also has demotion and the self-check's gates, which these counts cannot separate.

| Modules | 0.4.0 | f7e249f5 |
|---|---|---|
| `admin` and `client`, formerly below `api`, between which files have moved | 4,649 | 4,000 |
| `cli` | 2,723 | 2,697 |
| `store` | 6,688 | 6,679 |
| `cooperative` and `coordinator/registry` | 1,732 | 1,939 |
| `station` | 5,210 | 5,811 |
| `coordinator/control` | 7,354 | 8,242 |
| `api` | 4,121 | 5,039 |
| Together | 32,477 | 34,407 |

The same modules later grew to about 41,000 lines, nearly all in `api`, `coordinator/control`, `admin` and `cli`, which gained audits, batches, two more API formats, spares and the library.
The goal of less code than 0.4.0 is missed, and no cleanup reaches it:

| Search of all product code | Result |
|---|---|
| Runs of six equal or similar lines | 310 pairs, of which 18 are equal. The longest of those are in tests and the pages' heads |
| Functions with similar tokens | Two copies each of the signature code and of `DecodePercentEscapes`, which are now merged. The six lines of `RemoveTree` still exist twice |
| Functions without a caller, by names and by the objects' symbols | `CachedSequence::TruncateTokens`, which is removed |
| Mentions of releases before 0.4.0 | They concern stored data and keys, which must keep opening, or refuse such a node |

**Cost.** An update starts with the boards' next report, up to 10 s later, where the command's discovery took 6 s. A key change restarts nothing, and took 0.3 s in one run on eight emulated boards.

## Leads that nobody has run

These come from reading the code, and have no test:

- A coordinator that cannot hear one board can end a rollout early, which loses the configuration to roll back to.

Two further ones were real: [a tampered device's rollback](bugs/tampered-device-rolls-back-updates.md), and [the key of `api_key_file`](bugs/rollback-revives-key-file.md).
