# `key revoke KEY` said that a working key did not exist

An independent tester of the core (a model) found it on a real station. One coordinator's etcd stalled for 3 s, while another created the key. The revocation got 404, and the key kept working.

**Cause.** The route looked the key up in a stale mirror, and took an unknown key for a user's name. The same read could map a replaced key to its user, and so revoke the successor.

**Fix.** The route first waits until its mirror is current.

**Cost.** One more read of the store for each revocation.

**Test.** `test_revocation_finds_a_key_that_the_mirror_lacks` in `tests/api/test_abandoned_revocation.py`.
