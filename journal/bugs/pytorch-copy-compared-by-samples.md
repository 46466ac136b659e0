# A `.bin` file was compared on 4 KiB of each matrix

The [first fix](pytorch-weights-ignored.md) listed it as a cost. A file that differed in a few rows, or only in a norm, was ignored.

## Cause

Hashes of all blocks would not fit in memory, so only samples were searched for.

## Fix

One block locates each tensor in the file, and the whole tensor is then compared there.

## Cost

Both formats are read in full. Tensors below 64 bytes are not compared.

## Test

`test_pytorch_files_must_hold_the_same_weights` in `tests/model_import/test_refusals.py`.
