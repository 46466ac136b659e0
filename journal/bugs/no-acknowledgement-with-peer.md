# With one voter and most devices down, no request is acknowledged, although a peer station could run it

An independent tester of the fleet (a model) reproduced it. Every submission gets 503. This is still open.

## Cause

A write is acknowledged only when three markers have it, or two markers and n - k + 1 devices.

## Fix

None. With two disks and fewer devices, a rollback of one disk and the loss of the other would erase an acknowledged write without a trace,
and k + f devices could still all deny it. A peer station as a further witness would have to be reachable for every later start, over a link
that is often down. Waiting is the safe choice.

## Cost

Users must turn to another station themselves.

## Tests

`RevisionProtectorTest.KnownIssueNoAcknowledgementWithoutAVoterAndMostDevices`.
