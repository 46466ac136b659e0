# Replacing the coordinators' disks one at a time lost the answers of a former model

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** After three drains and swaps, each with `health` at `ok`, every coordinator answered 410 for a retained answer.

**Cause.** Only a coordinator that had run a model stored its text bundle, and nothing copied it.

**Fix.** `TextBundleReplicator` stores the bundle of every model with a retained request, from the local model file or from another
coordinator. `drain` waits while the coordinator is the only one that can decode such a model.

**Cost.** Two new messages between coordinators, which earlier versions ignore.

**Tests.** `test_former_answers_survive_the_replacement_of_every_disk` and `test_drain_waits_for_a_second_copy_of_a_former_text_bundle`.
