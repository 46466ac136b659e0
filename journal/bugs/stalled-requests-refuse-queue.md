# Two stalled requests got the whole queue refused

**Found by** a comparison of the manual with the promises of 0.3.0 (by a model). That version says that a request's clock stands still while it waits behind
other requests. The manual had since gained an exception.

**How it showed.** In virtual time, one owner with room for one job had four requests that never advanced, and an ordinary one behind them. After two
timeouts all five were refused, although three had only waited. No release has this bug.

**Cause.** A second timer refused every waiting request once the clocks of others had run for two timeouts without any advance. It was added
[for one simulator seed](../progress-clock.md#requests-that-wait-behind-a-stalled-one), and could not tell an outage from two requests that stall for reasons of their own.

**Fix.** The timer is removed. The clock of a waiting request still runs while its owner is paused, or while it is queued and every coordinator is paused.

**Cost.** As in 0.3.0, an outage in which the owners report no lasting pause can refuse a queue one request at a time. The simulator's check of P4 is unchanged, and
is stricter than the promise there: it allows a request behind stalled ones only the timeout plus 30 s. Seed 91016243, for which the timer was added, passes without it
on today's code, and so do 13,000 new seeds of long outages. Before the timer, one seed in 200,000 had failed that check, so such a seed may exist again.

**Test.** `ProgressClockTest.RequestBehindStalledRequestsIsNotRefused`. It replaces `QueueBehindStalledRequestsIsRefusedAfterTwoTimeouts`, which required the refusals.
