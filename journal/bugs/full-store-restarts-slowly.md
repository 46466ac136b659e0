# A station with many retained requests needed minutes to restart, and blamed its coordinators

An independent tester of the store's repairs (a model) found it. With 19,750 requests, each etcd member used over 40 s of CPU time before the
station served. Meanwhile it reported that a majority of the coordinators did not answer.

## Cause

etcd visits all remaining keys to count them, for every page. Pages had at most 256 keys, so the time was quadratic in the keys. Verifying the
content had doubled the reads, and the quotas of users had doubled the keys.

## Fix

A page can have a sixteenth of the remaining keys, up to 2,048. In the tester's case on a loaded machine, each member then used 12.5 s of CPU time
instead of 41 s, and the station served after 18 s instead of 58 s (one run each).

The reason now says that the disk is being verified, or that the content is being loaded.

## Rejected approaches

etcd limits a page by keys and not by bytes, so a fixed large count could return all large prompts in one response. Still larger pages
would occupy the control loop for longer while it parses one.

## Cost

None measured.

## Tests

`EtcdClusterTest.PagesOfSmallValuesGrowWithTheRemainingKeyCount`.
