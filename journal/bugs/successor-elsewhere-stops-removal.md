# A successor from another copy of the directory stopped the delivery of a removal

- **Found by.** An independent tester of late fixes (a model). Its notes and script were lost, and only the bug's name remained. The trigger
  below is a reconstruction from the code, and may differ from the tester's.
- **How it showed.** The office removed `south` while that was off, and a laptop created a new `south`. Once the office had the new record, its
  commands neither sent nor reported the removal, and the former station accepted member keys.
- **Cause.** [An earlier fix](replaced-station-misses-removal.md) skipped each directory whose name had a synchronization error, and here that
  error was the successor's. It also saved the removal only after the replies, which can replace that record.
- **Fix.** Only the directory's CA selects its removals, and commands save them before they contact a station.
- **Cost.** None.
- **Test.** `tests/cooperative/test_station_names.py`, `test_removal_is_delivered_after_another_copy_created_a_successor`.
