# Each late audit purged the correct coordinators again

- **Found by.** An independent tester of the fixes of this release (a model).
- **How it showed.** After a quarantine, 24 further wrong answers of the backlog failed their audits, and each purged both correct coordinators. A long answer restarted its recomputation each time, and was refused.
- **Cause.** A regression of b9663b2f, which made every failed audit purge all its suspects. With [cache epochs](../cache-epochs.md), such a purge removes only correct data.
- **Fix.** A failure purges nothing if one of its suspects is in quarantine, or was replaced or released since the submission. The same holds for several suspects of a request from before the present separation of the caches.
- **Cost.** If a sound board was replaced and another suspect is the faulty one, only the failure of a later request, such as the correction, purges its data.
- **Test.** `AuditRulesTest.BacklogFromBeforeASeparationOrAQuarantinePurgesNothingAgain`.
