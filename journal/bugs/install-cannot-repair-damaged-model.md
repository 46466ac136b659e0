# `model install` could not replace the damaged file of the running model

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The only copy had a bad block. Two new coordinators rejected it, and the command blamed them and uploaded nothing.

**Cause.** A coordinator reported the model that it ran as ready without reading its file, which made the command skip the upload.

**Fix.** Each installation makes the coordinators check their file again, and none copies from one that has not seen that installation. A
damaged file of the running model is replaced, and the engine then restarts, because it reads shards from the open file.

**Cost.** A repeated installation reads the whole model on every coordinator.

**Tests.** `test_installation_repairs_the_damaged_file_of_the_running_model`.
