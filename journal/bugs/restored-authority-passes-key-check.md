# A restored `authority/` makes a replaced key valid again

- **Found by.** An independent tester of the fixes to the operator's tools (a model).
- **How it showed.** After a key change, only `authority/` was restored from an earlier backup. `enroll` and `replace --coordinator` wrote the replaced key, and `station update --all-at-once` installed it.
- **Cause.** The commands check the key of `coordinator-0/`, which is current, and distribute that of `authority/`.
- **Fix.** Open; none was tried. The directory has the same bytes as after an edit of the key by hand, which must be installed. Only a lasting list of replaced keys could tell them apart.
- **Test.** `test_restored_authority_distributes_no_replaced_key`, which is expected to fail.

**Closed in 0.5.0.** [The spec](../station-spec.md) lists the retired keys, and only `codedlm up` takes an edit of the key file.
At first `enroll` also did outside a cooperative. An independent tester (a model) then restored a key that version 0.4.0 had replaced, which no record lists, and `enroll` distributed it.
Tests: `test_old_directory_gets_a_conflict_until_it_exports_the_spec` and `EnrollmentTakesNoUnknownKeyFromTheKeyFile`.
