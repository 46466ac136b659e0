# A voter whose copy of the store took over 60 s never rejoined

An independent tester of the core (a model) found it. With 32 MB at 2 Mbit/s, it discarded the partial copy every minute.

## Cause

A member answers no call while it copies or replays, so the timeout for a stuck member was a fixed deadline.

## Fix

The timeout restarts whenever the member's log or snapshot directory grows, or it reads from its disk. After the timeout, a member whose log
has grown is restarted with its data. That matters when it copies the log and not a snapshot: the leader repeats the first entries with each
heartbeat until they have arrived, and the restart drops those duplicates. The leader also no longer removes a learner whose coordinator is
silent for less than 10 s. On a loaded machine, two joining voters had displaced each other that way.

## Rejected approaches

Progress on the disk alone did not help the tester's case: the log stayed at its first megabyte, behind the duplicates. Counting received
bytes as progress ended the restarts, but a store of 3 MB had still not joined after 8 minutes.

## Cost

A learner whose board has died delays the next one by 10 s. A member that is really stuck can be replaced a minute later than before.

## Tests

`MemberSupervisorTest.UnresponsiveMemberRestartsOnlyOnceItsFilesStopGrowing`.
