# Interrupted commands

## Problem

Each administrative command must survive a kill at any step, a repetition, and a run from an old copy of the directory, with nothing lost and no false success. The first tests used
`strace --inject`, which counts each thread's calls separately. A command that calls stations from new threads was therefore killed only at the first of those calls. The commands
that restart boards were killed at one or two chosen states.

## Method

`tests/support/kill_at_call.c` counts the renames or the connections of the whole process. `./test interruptions` uses it for the files below. A step of `station update` or of an approval
takes 15 to 40 s, so the `check_` files are not in the default stages. While a command only polls, the step numbers double.

| Commands | Killed before each | Repeated in | File |
|---|---|---|---|
| `key create`, `import`, `revoke`; `cooperative init`, `sync`, `remove` | Rename, fsync, connection, read and write | The same directory; `revoke`, `sync` and `remove` also with an old registry | `test_interrupted_commands.py` |
| `key export`, `cooperative sync --erased` | Rename and fsync | The same directory | The same |
| `station setup` | Rename and connection | The same directory | `test_interrupted_board_commands.py` |
| `board approve` of a device, `spare`, `reinstate` | Connection | An old copy | The same |
| `enroll`, `replace --device`, `station update --new-api-key`, `station export` | Rename and connection | The same directory, which for `export` is an old copy | `test_interrupted_spec_commands.py` |
| `drain --station`, `request cancel` | Connection | The same directory | `test_interrupted_maintenance.py` |
| `store accept-loss` | Connection of the main thread | The same directory | `test_store_loss.py` |
| `init` | Rename | The same directory | `check_interrupted_recovery.py` |
| `station update --all-at-once` of an option and of an address, `replace --coordinator` | Rename and connection | Both | The same |
| `cooperative renew`, `board approve --coordinator` with and without the store | Connection | Both | The same |
| `board spare --secured` | Connection | An old copy | The same |
| `drain` of a board, `resume`, `model install`, `board release` | Connection | An old copy | `check_interrupted_restarts.py` |
| `upgrade`, against a mock station | Connection; with a drain, each call from its start | It needs no directory | The same |

A rolling `station update` is killed at one state only, because the station needs the command only for the write, which is that of `--all-at-once`. The library's commands are not in these files.

## Findings

- An interrupted change of addresses [could not be repeated](bugs/repeated-address-change-polls-new-hosts.md) at two of its steps.
- `upgrade`, killed after its last installation, left its drain, and the repetition claimed that the drain was from before the upgrade. It now [ends that drain](bugs/upgrade-ends-operator-drain.md).
- A repetition that starts at once can get 409, because the killed command's write commits meanwhile. That is correct, but the test of a station's keys did not expect it. On a loaded machine,
  10 of 12 runs of it had such a conflict.
- If the directory already has only the new address, a repeated change of addresses takes the path of a recovery, and writes one more generation with the same content.
