# `rope_scaling` replaced `rope_theta` with 10,000

An independent tester of model imports (a model) found it. Adding YaRN to a checkpoint of `transformers` 5 changed its logits by 0.56 nats.

## Cause

As in `transformers` 5.27, `rope_scaling` replaced all of `rope_parameters`.

## Fix

The keys of all three locations are merged. Two values for one key, or an unknown key, are refused. A family's default yields to a value in any location.

## Cost

Such a model must be imported again. A file with contradictory values must be edited.

## Test

`test_rope_scaling_keeps_the_theta_of_rope_parameters` and `test_unknown_or_contradictory_setting_is_refused` in `tests/model_import/test_configuration_forms.py`.
