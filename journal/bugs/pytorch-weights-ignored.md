# An import ignored a `pytorch_model.bin` that held another model

The author of the import's checks (a model) listed it as a limit, and an independent tester (a model) fixed it. After a fine-tuning run that saved
`pytorch_model.bin` into the base model's directory, the import succeeded with the base model's safetensors.

## Cause

Many repositories ship both formats, so the rule for ambiguous weights exempted the file.

## Fix

| Option | Result |
|---|---|
| Refuse every directory with both formats | Refuses ordinary downloads |
| Compare modification times | Downloads and copies set them in any order |
| Parse the archive and its pickle | Two new parsers for one check |
| **Search the file for samples of the safetensors' bytes** | Chosen |

`torch.save` stores each tensor uncompressed at a multiple of 64 bytes. The import hashes 64 evenly spaced blocks of 64 bytes from each matrix, and fails unless the `.bin` files contain them all.
It compares `adapter_model.bin` in the same way.

## Cost

The `.bin` files are read once. A copy in another dtype, or in the unaligned format of PyTorch before 1.6, is refused too. A change outside the samples goes unnoticed.

## Test

`test_pytorch_files_must_hold_the_same_weights` in `tests/model_import/test_refusals.py`.
