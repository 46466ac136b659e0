# An adapter was merged into another base, or twice

The manual and the [journal](../import-completeness.md#weights-that-already-contain-the-adapter) listed it. Other weights of the same shape, or weights that already contained a weak adapter, imported without a message.

## Cause

An adapter's files have only the name of its base model, and a downloaded directory does not record its own name.

## Fix

Every tensor is compared with the named model, which must be a local directory or be in the Hugging Face cache. If it is absent, unnamed or unreadable, or lacks a tensor, the import fails.
With `--trust-adapter-base` the operator states that the weights are the right ones. The guide now downloads the base into the cache, so its steps need no option.

| Other attempt | Result |
|---|---|
| Compare the name with `_name_or_path` or the directory's name | The first is absent from newer files and often names a parent model, and the guide's directory is `tuned` |
| Regress the weights on the update | It cannot tell two bases apart, and has a standard error of 0.3 to 0.9 for a weak adapter |
| Warn if the base is absent | The wrong model was still written. A null name, or a base with other tensor names, did not even get the warning |

## Cost

The base model is read once more, and is on the disk twice. An adapter that was trained on a quantized base always needs the option.

## Test

`test_adapter_is_merged_only_into_its_base_model` and `test_adapter_without_a_comparable_base_needs_the_option` in `tests/model_import/test_adapters.py`.
The latter replaces an expected failure that no program could pass: without the base, it demanded that the right weights import and the wrong ones fail.
