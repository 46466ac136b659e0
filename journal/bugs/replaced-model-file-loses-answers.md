# Installing a model that had overwritten `model_directory` lost all former answers

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** `model install` exited with 0. After the next restarts, every coordinator answered 410 for a retained answer.

**Cause.** The former model's text bundle was read from its path at the switch, when the file was already another model. The failure was
only logged.

**Fix.** A coordinator stores the bundle as soon as its engine has started, and repeats a failed write. Answers therefore also stay readable
if `model_directory` changes without an installation. `test_answer_of_another_model_is_an_explicit_error` relied on their loss, and now
removes the bundles itself.

**Cost.** Each start of a coordinator writes the bundle once.

**Tests.** `test_model_directory_may_be_overwritten_or_deleted`.
