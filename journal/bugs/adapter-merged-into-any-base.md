# An adapter is merged into another base, or twice

The manual and the [journal](../import-completeness.md#weights-that-already-contain-the-adapter) listed it. Other weights of the same shape, or weights that already contained a weak adapter, imported without a message.

## Cause

An adapter's files have only the name of its base model, and a downloaded directory does not record its own name.

## Fix

If that name is a local directory or is in the Hugging Face cache, as on the machine that trained the adapter, every tensor is compared with it. Otherwise the bug remains, with a warning.

| Other attempt | Result |
|---|---|
| Compare the name with `_name_or_path` or the directory's name | The first is absent from newer files and often names a parent model, and the guide's directory is `tuned` |
| Regress the weights on the update | It cannot tell two bases apart, and has a standard error of 0.3 to 0.9 for a weak adapter |
| Refuse an adapter whose base cannot be compared | It refuses the guide's own steps |

## Cost

The base model is read once more.

## Test

`test_adapter_is_merged_only_into_its_base_model` in `tests/model_import/test_adapters.py`. Its cases `elsewhere` are expected to fail.
