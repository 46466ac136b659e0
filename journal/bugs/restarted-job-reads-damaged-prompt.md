# A job that restarted after an outage read its prompt from unverified memory

A developer (a model) found this with new simulator seeds that flip bits. Of about 20,000 seeds from 7,100,000,000 on, two ended the
process on a token beyond the vocabulary. Seed 7,100,006,690 sampled a token from another input than the reference's. A flip that left
the token within the vocabulary could thus change an answer silently. No release has the path through an outage.

## Cause

The mirror verifies a request before each change of it, and a job used to start only on such a change. Since f178042, a coordinator that
is cut off stops its jobs, and a timer restarts them from records that nothing has verified during the outage. The job's three copies
were then made from the damaged prompt, and agreed. The start of a new model reconciles jobs without a change too.

The first guess was a window between the verification of a sequence's tokens and their copy into a pass. There is none: the token was
damaged in the job and in its sequence alike.

## Fix

`JobRunner::ReconcileJob` verifies the record before it starts a job. Damage reloads the mirror, and the reload starts the job. The cost
is one checksum of the request for each start of a job.

## Test

`CutOffOwnerTest.RestartsNoJobFromAPromptThatWasDamagedDuringTheOutage`. The three seeds pass too.
