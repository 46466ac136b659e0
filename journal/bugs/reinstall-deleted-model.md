# The first model could not be installed again after `model_directory` was deleted

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** Every `model install` of it failed with "cannot open", and uploaded nothing.

**Cause.** The digest in `model_directory` was read once, at the start.

**Fix.** It is read at each use. If the directory lacks an intact file of the model, the coordinator expects an upload.

**Cost.** None.

**Tests.** `test_first_model_can_be_installed_again_after_its_deletion`.
