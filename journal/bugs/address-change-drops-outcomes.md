# A change of addresses dropped streamed tokens and outcomes, without any fault

An independent tester of the core (a model) found it. A completed request was running again with 1,985 of its 2,000 tokens. If coordinator 0
had stopped first, all were gone.

## Cause

There were two. The survivor was chosen by its marker, which covers tokens only every 30 s. And `--force-new-cluster` drops the entries
above the stored commit index, which etcd syncs only together with the next entry.

## Fix

Each voter scans its write-ahead log, and publishes the last term and index. The most up-to-date log survives, as in a Raft election. Before
the forced start, the supervisor appends one record to that log, which raises the commit index to the last entry. An elected leader would
commit the same entries, and a caller must already expect a write to be applied after a timeout.

## Rejected approaches

An orderly stop of etcd does not help after a power cut. An empty write before the stop needs the quorum that is gone. Protecting each token
would cost three marker writes for each commit.

## Cost

The store now reads and extends etcd's log format, which 3.4 and 3.5 share. Every start of a member first reads the last two log files,
which is up to 128 MB.

## Tests

`EpochChangeTest.MoveKeepsTheLastWriteAlthoughTheFirstVoterLags`, `StartPolicyTest.SurvivorIsTheIntactDiskWithTheMostUpToDateLog` and
`EtcdLogTest`.
