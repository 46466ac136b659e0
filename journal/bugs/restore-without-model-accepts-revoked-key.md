# Restored coordinators without a model ignored their running devices

An independent tester of the core (a model) found it. They started from the old backup after 20 s, and accepted a revoked key, also after
the model was back.

## Cause

Only the engine listened for devices, and there is no engine without a model. The start without devices was then forgotten at the restart.

## Fix

While there is no engine, a small listener takes the devices' connections and exchanges only witness records. Devices needed no change. The
start is also [saved](reported-loss-ends-at-restart.md).

## Cost

Devices reconnect once when the engine starts.

## Tests

`test_coordinators_without_a_model_read_the_devices` in `tests/store/test_store_supervision.py`.
