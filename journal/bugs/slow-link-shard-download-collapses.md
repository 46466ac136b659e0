# Over a slow link, a device discarded nearly all shard fragments that it received

- **Found by.** An independent tester (a model).
- **How it showed.** At 400 kbit/s, a device with an empty disk had 0.26 MB of shards after 8 MB on its link.
- **Cause.** Six downloads share the link, and each had its own timeout, which started at 4 s. A download that only waited behind others
  moved to another coordinator and requested its fragments again. Those from the former coordinator were then dropped, and the backlog grew
  beyond the largest timeout.
- **Fix.** A fragment is used whoever sends it, if its offset and digest fit. Any fragment from a coordinator counts as progress for all its
  downloads, because a connection delivers in order. A late fragment shows that the timeout was too short for this link, so it doubles the
  timeout of the remaining downloads too. A silent coordinator sends none, and is still left after 4 s.
- **Cost.** After late fragments, also those of a coordinator that resumes from a pause, the rest of that provisioning waits up to 32 s
  for a stalled coordinator.
- **Test.** `SlowLinkDownloadTest.NeedsLittleMoreThanTheTransferTime`. In 1.5 times the transfer time at 400 kbit/s, 6 or 7 of 60 shards
  arrived before the fix, and all do now.
