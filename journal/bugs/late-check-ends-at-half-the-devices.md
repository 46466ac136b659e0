# Seven silent witnesses of fourteen hid a restored backup

An independent tester of the core (a model) found it. The station had started without its devices. Those that knew a revocation came last,
and were never compared.

## Cause

The check ended after n - k + 1 replies. Two such sets need not overlap.

## Fix

Only k + f replies end it.

## Cost

Until then no record is written. So after a start without devices, a station with one voter down needs 10 of 14 devices to acknowledge a
request, instead of 7.

## Tests

`MemberTrustTest.LateCheckContinuesUntilAReadQuorumHasAnswered`.
