# A restart of the receiving coordinator repeated the whole upload of a model

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** The command uploaded 105.9 MB of a 64 MB model, although at most 8 MiB may be repeated.

**Cause.** It uploaded to whichever coordinator had answered last, from that one's offset.

**Fix.** It continues the longest partial copy, and waits for a receiver that has failed.

**Cost.** If the receiver stays down, the upload starts again elsewhere after 2 minutes. The bytes on its disk are then lost.

**Tests.** `test_upload_continues_the_longest_copy_across_a_restart`.
