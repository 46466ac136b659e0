# Source layout

## The problem

All modules had one namespace, and a test searched the sources with a regular expression for types with
the same name, because one such pair had been merged by the linker ([test-suite.md](test-suite.md)).
Nothing compared includes with the declared dependencies: the executable linked every library, so a
missing edge had no effect. `api/` and `coordinator/` included each other as directories, and so did
`model/` and its subdirectories, through `TokenId`. Several words had more than one meaning.

## Decisions

**Includes are checked against direct dependencies.** A check against the transitive closure would need
shorter lists, but `DEPENDS` would then not say what a module uses. `base` is implicit. The check is a
CMake script that runs in the build, so it needs no further tool. Cycles are impossible because a
dependency must be defined before its user, in one ordered list.

**One namespace per top-level directory.** A namespace per module would have put a qualifier on most
names in the coordinator. `base` stays in `codedlm`, because `Status` and `Result` are on most lines.
The modules of one directory can still collide, so the build compiles all headers in one translation
unit, where a second definition is a compiler error. That does not cover a type that a `.cc` file
defines outside an anonymous namespace. `codedlm::testing` hides GoogleTest's namespace, so tests write
`::testing::`.

**The control plane is four modules.** The includes of the former `coordinator/log/` had no cycle between
records, heartbeats, scheduling and the request log, so the split changed no logic.

**Terms.**

| Term | Its one meaning | Former uses, and their names now |
|---|---|---|
| chunk | Consecutive tokens of one session in a pass | Part of a transferred file: *fragment*. Stored answer tokens: *token record* |
| generation | The number of a slot's certificate | `InferenceJob`, `InferenceParameters` |
| peer | The remote end of a connection | `CoordinatorLinks`, `CoordinatorMonitor`, `CoordinatorLoad`; another station is a *peer station* |
| share | A device's coded result or cache piece | `MakeSharedBytes`, `GetTokenReader` |
| prompt | A request's input | A fast device is *responsive* |
| f, n | `max_faulty_count`, `device_count` | `max_liar_count` and `slot_count` are gone |

The HTTP API keeps its own uses of "chunk". *Row* still means a row of whichever matrix is at hand: in
the engine, a token's activations. Renaming it there to "token" was rejected, because the engine also
counts tokens that are not rows of a pass. Interfaces that have both kinds say *input row*.

**Prefix estimates.** The assigner compared prompts token by token and the fleet by block hashes. Both
now use `PromptHashes`, and count whole blocks, which is what concurrent prompts can reuse. The two
placement algorithms stay separate: a station's owners have one cache, whereas each peer station must
compute a prefix again, which makes that problem bin packing.

**Text, schemas, requests and the operator's commands are top-level modules.** At 0f04fac, `model/` had 22,000 lines, and most of them
knew nothing of weights or the graph. `api/` held its own client and the commands that run on the operator's computer. They are now
`text/`, `schema/`, `sampling/`, `request/`, `reference_stream/`, `client/`, `proxy/` and `admin/`, each with its namespace. `operator` is a
keyword, so it could not name one. The 32 loose files of `tests/` are grouped by subsystem, with shared code in `tests/support/`.
