# A restart let a member serve again whose mirror had differed from both others

A developer of the store (a model) found it while looking for twins of [a related bug](compaction-hides-reported-damage.md).

## Cause

Only a failed comparison with a checksum was saved. Damage that the mirror reported stayed in memory, and the member's own checksum came from
that mirror, so the next start passed. A marker write that was under way could also overwrite saved damage.

## Fix

Both kinds of damage are saved in the marker file, and a damaged member drops its pending marker write.

## Cost

After a restart, such a voter serves only once both others run and it has been copied again.

## Tests

`MemberSupervisorTest.ReportedDivergenceOutlastsARestart`. No test forces the pending write.
