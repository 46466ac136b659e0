# `accept-loss` reported that every revision was lost, although it kept a disk

An independent tester of the store (a model) saw it on a real station after a fork. The command printed that the disks end at revision 0 and that everything
since is lost, but kept every write.

## Cause

The message gave the highest marker of an intact disk. If every disk with data is failing or damaged, that is 0, but the store continues from one of those disks.

## Fix

The command then says that no disk is known to be intact, and that what the surviving disk lacks is lost. It names no revision, because the survivor is
chosen later. Only the message changed.

## Test

`MemberSupervisorTest.OnlyDatabaseWithOtherContentIsALoss`.
