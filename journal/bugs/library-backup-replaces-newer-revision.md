# A change in a directory from a backup replaced a newer library

- **Found by.** The feature's author, as a limit in the manual.
- **How it showed.** `library add` in a restored directory, while no station with the latest revision was reachable, signed a later revision without the newer documents. Every station then installed it.
- **Cause.** Revisions were ordered only by time.
- **Fix.** A manifest lists its ancestors, and a copy installs only a descendant of its own. The commands report a conflict, which `library sync --keep` resolves. [documents.md](../documents.md) has the options.
- **Cost.** Up to 39 KB in a manifest, and one more call to each coordinator before an exchange.
- **Test.** `test_change_in_a_directory_from_a_backup_conflicts`, and `ConflictingRevisionReplacesNothingUntilOneDescendsFromBoth`.
