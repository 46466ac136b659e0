# After a return to the first model, another model in `model_directory` stopped the station

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** After a restart no coordinator had a model, although the manual says that the directory is ignored after the first
installation.

**Cause.** An installation that found its model in `model_directory` made no copy, so the ignored file was the only one.

**Fix.** A model that the maintenance record names is always copied to `models/`, from `model_directory` if that has it. A station that an
earlier version left in this state makes the copy after its upgrade.

**Other options.** A hard link would change with a file that is overwritten in place.

**Cost.** Such an installation needs the disk space of any other, and derives the weight keys again. It still uploads nothing.

**Tests.** `test_installed_model_does_not_depend_on_model_directory`.
