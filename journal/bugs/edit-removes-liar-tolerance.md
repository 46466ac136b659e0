# An edit of `station.toml` set f = 0 without a message

The author of `init`'s check (a model) listed it as a limit, and an independent tester (a model) fixed it.

## Cause

Only `init` checked the layout. `enroll` and `station update` accepted `max_faulty_count = 0`, after which one device can change answers undetected.
Both already refused a change from three coordinators to fewer.

## Fix

Both commands need `--allow-unsafe-layout` to lower f to 0. They compare with the previous spec, so a station that already has f = 0 needs no flag.

## Tests

`test_edit_of_station_toml_does_not_silently_remove_fault_tolerance` in `tests/cli/test_board_layout.py`, and `test_board_that_missed_a_change_pulls_it_when_it_reports_again`
in `tests/boards/test_update.py`.
