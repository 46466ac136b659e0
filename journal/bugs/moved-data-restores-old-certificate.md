# Moving the coordinators' `data_directory` brought their expired HTTPS certificates back

**Found by** an independent tester of the operator's tools (a model), after a reading of the code had suggested it.

**How it showed.** On a station that was over 397 days old and had been renewed, the update exited 0, and every client that trusts the
root failed its TLS handshake.

**Cause.** A renewal is stored only in the data directory. The update installed the board's first chain again.

**Fix.** Whenever `station update` gives a coordinator new files, it issues a new chain with them.

**Cost.** None. A coordinator that loses its data directory by other means needed
[another fix](lost-data-restores-old-certificate.md).

**Test.** `test_coordinator_that_missed_a_key_change_gets_it_and_a_backup_does_not_undo_it` in `tests/boards/test_update_record.py`
checks that the chain is new.
