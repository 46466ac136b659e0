# A voter whose copy of the store took over 60 s never rejoined

An independent tester of the core (a model) found it. With 32 MB at 2 Mbit/s, it discarded the partial copy every minute.

## Cause

A member answers no call while it copies or replays, so the timeout for a stuck member was a fixed deadline.

## Fix

The timeout restarts whenever the member's log or snapshot directory grows, or it reads from its disk. The leader also no longer removes a
learner whose coordinator is silent for less than 10 s. On a loaded machine, two joining voters had displaced each other that way.

## Cost

A learner whose board has died delays the next one by 10 s.

## Tests

`MemberSupervisorTest.UnresponsiveMemberIsReplacedOnlyOnceItsFilesStopGrowing`.
