# A replaced administrator's key could accept a loss

- **Found by.** A reading of the code and the manual (by a model).
- **How it showed.** A coordinator without the store took the key of its copy of the spec for `store accept-loss`. After a restored backup, the holder of a
  replaced key could so start the store in which that key is valid.
- **Cause.** Without the store, no coordinator can know whether the key is the present one.
- **Fix.** The route needs an operator token, which only the station's directory can sign.
- **Cost.** The command needs `--directory`.
- **Test.** `test_only_the_directory_accepts_a_loss_and_a_lost_key_change_is_restored` in `tests/boards/test_administrator_key.py`.
