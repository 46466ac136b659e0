# A request gets a standby that cannot run it

- **Found by.** A review of the source (a model).
- **How it showed.** Only in a unit test, with unequal memory plans.
- **Cause.** The candidates for all of an owner's standbys were those of its first request.
- **Fix.** Each request has its own candidates.
- **Cost.** None known.
- **Test.** `AssignerTest.StandbyCanRunItsRequestIfTheCapacitiesDiffer`.
