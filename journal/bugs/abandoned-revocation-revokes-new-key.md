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

## Drains and reinstatements

A reviewer of the known issues (a model) showed that an abandoned `resume` likewise ended a later, acknowledged drain. An abandoned `drain --station` or
reinstatement had the same cause. The station's drain now makes the check each time that it plans its write. A reinstatement makes it once the mirror is current,
and its write is conditional on the device's generation. The cost is the same.

## What remained

If the network delivers the call but not its close, the call still runs late. No further fix was built. To the coordinator, such a call equals one that was sent
after the later change, so the client would have to name the state that it expects, which changes the API. By reading, a drain's write that is already at a stalled
etcd can also follow a `resume` that found nothing to change.

## Test

`test_abandoned_call_undoes_no_later_key_change`, `test_abandoned_resume_keeps_a_later_drain` and `test_abandoned_reinstatement_keeps_the_exclusion`.

Closed in 0.5.0 by [conditional commands](../conditional-commands.md). `test_revocation_with_an_undelivered_close_keeps_the_next_key` now sends the revision, and passes.
