# An abandoned `key revoke` later revoked the user's new key

An independent tester of the core (a model) found it on a real station. One coordinator, or its etcd, was paused. The command timed out there after 5 s, and
succeeded on another one. The user got a new key and submitted a request. When the first coordinator continued, it revoked that key and cancelled the request.

## Cause

A coordinator keeps a call for 10 s, and committed it even if its client had gone. A revocation names a user, not a key.

## Fix

Each time that a revocation plans its write, it checks that its client has not closed the connection. The write is conditional on the key that it was planned for.

## Cost

A client that disconnects before its response revokes nothing. It never had a confirmation. Closing only the sending side, as `nc -N` does, counts as a disconnection.
A coordinator cannot see a close that the network has not delivered yet.

## Still open

The route of the station's drain has no such check. A reviewer of the known issues (a model) showed on a station that an abandoned `resume` ends a later,
acknowledged drain when its paused coordinator continues. By reading, an abandoned `drain --station` or reinstatement also takes effect late. No fix was tried.
`test_abandoned_resume_keeps_a_later_drain` in `tests/api/test_drains.py` is expected to fail.

## Test

`test_abandoned_call_undoes_no_later_key_change` in `tests/api/test_abandoned_revocation.py`.
