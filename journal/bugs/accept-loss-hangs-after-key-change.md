# `store accept-loss` hung if the loss included a key change

- **Found by.** An independent tester of the store (a model).
- **How it showed.** The store restarted with the replaced key. The command polled with the present one for 5 minutes and failed, and the manual's next steps
  got 401, so revoked keys stayed valid.
- **Cause.** The command ignored the 401, and nothing restored the key before the store started.
- **Fix.** The command first gives the directory's record to every coordinator whose copy is an ancestor with another key. They refuse the replaced key from
  then on, and commit the record when the store runs. The command signs its polls if it must.
- **Failed attempts.** Writing the key after the store's start was rejected, because the replaced key would work in between.
- **Cost.** A lost change of the configuration returns with the key, without `station update`.
- **Test.** `test_only_the_directory_accepts_a_loss_and_a_lost_key_change_is_restored` in `tests/boards/test_administrator_key.py`.

The first version compared only the spec's key, and so revived the key of a removed `api_key_file`, as an independent tester (a model) showed. A retired key that the copy lacks now counts too,
which `test_accepted_loss_does_not_restore_the_key_of_a_removed_api_key_file` checks.
