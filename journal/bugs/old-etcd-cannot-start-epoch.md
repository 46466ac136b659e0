# The package accepted releases of etcd on which a recovery never starts

A developer of the store (a model) found it by running the store's tests on etcd 3.4.3. Two of 102 failed: after a member had been replaced,
neither a change of all addresses nor the recovery from one disk could start.

## Cause

That release panics with "unknown ConfChange Type" when it forces a new cluster from a log that has added a learner. The package and the manual
allowed any 3.4. Both tests pass on 3.4.16.

## Fix

The package recommends 3.4.23 or later, which is Debian 12's release and the one that the tests use, and the manual names it. The program does
not check the version.

## Cost

None on the supported systems.

## Tests

`RecoveryTest.SecondSwapWhileTheFirstMemberIsALearner` fails with 3.4.3 in `PATH`.
