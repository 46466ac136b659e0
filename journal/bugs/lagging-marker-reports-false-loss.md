# A sole survivor whose marker lags its log reports a loss that has not occurred

`RecoveryTest.OldDisksFormNoQuorumAfterAnUnfinishedReplacement` failed once in a full run, and in 1 of 15 repetitions under CPU and disk
load: "the coordinators' disks end at revision 1, but revision 2 was confirmed". The bug is open.

## Cause

A revision is protected once two markers and the devices have it, if the third marker takes over 50 ms. `FindLoss` compares the devices'
record with the markers only, and a marker advances only through a quorum. If the two faster disks are lost before the third marker is
written, the survivor reports a loss, whatever its log holds.

A probe stopped all voters after each of 101 protected writes under load. 13 of the 303 markers lagged. Each of those 13 logs had the
entry, at or below its stored commit index.

No data is lost: `codedlm store accept-loss` commits the survivor's whole log. The station serves nothing until then, and the message is
wrong. The unexamined report in [independent-tests.md](../independent-tests.md) may have had this cause, or a log that did lag.

## Possible fixes

None has been implemented.

- Counting all entries of the log is unsafe. A device's record has no term, so an uncommitted entry of a former leader could pass for the
  confirmed one, and hide a real loss.
- Counting the entries up to the stored commit index avoids that, and covers all 13 cases. But an entry does not name its revision. The
  untrusted member would have to run without a quorum and replay its log, and its unverified database would decide whether there is a loss.

## Tests

`EpochChangeTest.KnownIssueSoleSurvivorWithALaggingMarkerReportsALoss` shows the report, and that accepting it keeps the write.

Three tests and four fixture functions of `RecoveryTest` assumed that a certain voter's marker has a protected revision. They now wait for
all three markers. `test_guide_recovers_from_two_broken_coordinators` waits for the survivor's marker before the second board breaks.
