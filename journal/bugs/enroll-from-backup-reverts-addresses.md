# `enroll` from a backup put a station's former addresses into the registry

- **Found by.** A lead from a review of the operator's tools (a model), which a developer reproduced.
- **How it showed.** The station's directory was older than an address change, and the registry was not. `enroll` exited 0.
- **Cause.** Every difference from the registry counted as an edit, and was signed with a higher serial, which the other stations then prefer.
- **Fix.** `enroll` and `replace` fail if the addresses in `station.toml` are those that this directory has enrolled, but the registry has others.
  `station update` compares the directory with the boards instead, and its rollback must be able to restore the former addresses.
- **Cost.** After an `enroll` that was interrupted between the registry and the first node, undoing the edit takes two runs, as the error says.
- **Test.** `test_enroll_from_an_outdated_directory_keeps_the_registered_addresses` in `tests/cooperative/test_cooperative_restarts.py`.
