# With one voter and most devices down, no request is acknowledged, although a peer station could run it

An independent tester of the fleet (a model) reproduced it. Every submission gets 503. This is still open, and loses nothing.

## Cause

A write is acknowledged only when three markers have it, or two markers and n - k + 1 devices.

## Fix

None is safe. Suppose that voters B and C acknowledged a request while A and k devices were down. B is then rolled back to the time when A
stopped, and C stays down. The k devices return, f others deny their records, and the rest are down. A, B and those k + f devices are now exactly as
after a power cut at that time, from which only C has not returned.

- If the station starts, it loses an acknowledged request to one rollback, which the manual [rules out](../../docs/design/store.md#protection-against-a-rollback).
- If it waits, it also waits after that power cut, and so does not [survive the loss of one coordinator](../../docs/reference/guarantees.md#p3-acknowledged-requests-survive).

A peer station as a further witness changes nothing. A and B cannot know that it was used, so every start with two voters would have to wait for
the peers, over a link that is often down. The submission therefore has to wait.

## Cost

Users must turn to another station themselves.

## Tests

`RevisionProtectorTest.LimitNoAcknowledgementWithoutAVoterAndMostDevices`.

Since 0.5.0, what remains is a [limit](../../docs/design/store.md#limits) beyond the store's fault model.
