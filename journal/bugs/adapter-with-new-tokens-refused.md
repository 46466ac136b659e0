# An adapter with added tokens and `modules_to_save` was refused

An independent tester of model imports (a model) found it. The import failed on `lm_head.modules_to_save.weight`.

## Cause

After a resize, PEFT saves such a module under three names, and the merger knew one.

## Fix

`original_module` replaces the base tensor before the head is tied, and `modules_to_save` replaces the module's own.

## Cost

None.

## Test

`test_saved_module_may_have_the_copies_of_its_wrapper` in `tests/model_import/test_adapters.py`, and `test_adapter_with_added_tokens_matches_peft` in the `import` stage.
