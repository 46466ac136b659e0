# One liar among the first devices to load their shares discarded the whole disk cache of a session

- **Found by.** `test_answers_resume_from_intact_files_and_survive_damaged_ones` failed once under load, with too many recomputed tokens. A developer (a model) then varied the order of the restarts.
- **How it showed.** With 10 of 14 devices restarted 4 s before the others, and a liar among them, all three answers recomputed their prompts: 4,712 tokens against about 100. With 9, 11 or 12 devices first, or without the liar, none did.
  In virtual time, four disks that needed 0.1 s for each file were enough. The tokens were right.
- **Cause.** A fetch starts as soon as k + f devices have loaded a block, and uses only those. With one liar, it has no result, and the wrong reply cannot be identified, so all of them were recorded as lacking the session's blocks.
- **Wrong guess.** A stall of the host. Pausing all nodes for 5 s, at four times during the restart, changed nothing. The failed run's logs were lost, so this cause is the only one found that exceeds the test's limit, not a proven one.
- **Fix.** `BlockCache::DeferFailure` records nothing while other devices have loaded the blocks, are loading them, or may be about to start. The session waits as for any load, and repeats the fetch with the next device.
  With four devices 1.2 to 2 s late, three runs on real processes recomputed 98 to 118 tokens, against 4,692 to 4,707 before.
- **Failed attempt.** Repeating the round for 4 s. Beside hanging disks, the station then reported a pause, and the first token took 6.5 s.
- **Cost.** Beside a liar, a session can wait for a stalled disk, for the same 4 s as without one. Devices that start over 2 s after the quorum still come too late. A coordinator that starts late costs the blocks that only it has.
- **Test.** `EngineDiskCacheTest.LiarAmongTheFirstDevicesToLoadDiscardsNoBlock` and `LiarBesideHangingDisksDelaysAnAnswerBriefly`. The first test above is unchanged.
