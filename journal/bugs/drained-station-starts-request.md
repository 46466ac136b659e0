# An answer started after `drain --station` had succeeded

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** The assigner's etcd member stalled while a request and the drain arrived elsewhere. The request got an owner, and was
refused while the devices were down.

**Cause.** The assigner planned from a lagging mirror, and its transaction had no condition on the maintenance record.

**Fix.** It has that condition now.

**Cost.** One more condition in each of the assigner's transactions.

**Tests.** `MaintenanceTest.LaggingAssignerStartsNoRequestAfterADrain`.
