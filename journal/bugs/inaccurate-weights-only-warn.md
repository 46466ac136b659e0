# An inaccurate 4-bit or 5-bit import only warned

A reader of the manual (a model) found that the README promised a failure.

## Cause

`--max-divergence` applied only to the 8-bit step.

## Fix

It applies to the sum of both divergences. Without `--weight-bits`, the import starts again with 8 bits, so the default command still gives a model.

## Cost

A 4-bit import may need a higher `--max-divergence`. A repeated import takes longer, and its model is larger.

## Test

`test_limit_applies_to_the_rounding_of_the_weights` in `tests/model_import/test_loss_report.py`.
