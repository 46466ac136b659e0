# Revocations without clocks

## Problem

Version 0.4.0 had five known issues in the registry. A key listed only the last four revocations of its name, so [clocks ordered the rest](bugs/name-revocation-misses-reissued-key.md).
A revocation [waited 16 to 57 s](bugs/slow-source-sends-registry-to-every-peer.md) behind an import. Two concerned stations' records of 0.3.0, and one [headings in lists](bugs/heading-gets-key.md).
An ordinary list with an empty row or a column of remarks needed an option.

## What identifies a member

| Option | Verdict |
|---|---|
| A random id for each member, and a grow-only set of revoked ids, as first planned | An offline computer that revokes a name and creates its replacement draws a new id. The office cannot revoke an id that it has never seen, so the bug gets worse. A key that a backup lacks has the same problem, and unlisted keys of earlier versions cannot be given an id |
| A generation counter for each name | Two concurrent revocations have the same number |
| A digest of the known revocations in the key | A station that has only some of them cannot check it, so a replacement fails at a station that is cut off |
| The folded name as the id; each revocation has a random id; a key lists all that its signer knew | Chosen. The test is set inclusion |

The cost is up to 9 characters in the key's id for each revocation by name, which 0.4.0 had avoided with its window of four. A name is limited to 200 revocations.

The new record reuses the format of 0.4.0's history records, with 2^40 as its serial and its time. Under 0.4.0's rules such a record is always in the window and later than every key,
so a station of 0.4.0 gives exactly the new result, and no second record or store migration is needed. The old rules cannot be deleted, because old records can cover unlisted keys. They are
32 lines in a file of their own.

One run checked that with a real station of each version. Three copies of the directory ran 260 random commands of either version, with clocks wrong by up to 3 hours. After each of 46 synchronizations
with one station, both stations agreed on the last 12 of 64 keys.

## Revocations first

An earlier attempt fetched all revocations of each differing bucket, and was slower with 300 old ones. The revocations now have hashes of their own, and whole buckets are paced.
`RegistrySourceTest` simulates 12 stations, 1,000 new members, 300 old revocations, and one queue of 256 kbit/s at the only station that has the members:

| From the start of the step until all 11 peers have | Virtual time |
|---|---|
| A revocation that the source had with the import | 1.2 s |
| A revocation that is made 2 s later, during the transfer | 1.4 s |
| All members, after that | 8.9 s |

The cost is that members from a station's only peer take up to 32 s, at one bucket in each 0.5 s. No key waits for them. At first that pace also applied while 11 of 12 peers were
stalled, and `StalledPeersDoNotBlockARevocation` got 32 s more. The pace only exists so that the other peers can supply the rest, so it now ends while one of them is slow, and the test has its 10 s again.

## Stations

A removal was already recorded permanently by name and CA, for the removed station itself. Peers now obey that record too, so the file `removal-record` went. A name changes its CA only after a removal,
so any other change of the CA is a collision, and the comparison of creation times and first CAs went.

## Lists

| Option | Verdict |
|---|---|
| Every row below a header is a member, without checks | Totals and second surnames are misread with exit code 0, as in 0.2.0 |
| Ask about every list of only names | The only complete cure for headings, but the most common list would fail in every script |
| Known headers explain columns; rows are compared with each other; a short list of words for groups | Chosen |

The words only add questions. They catch `Upper Valley` and `Sector Norte`, but not `Santa Rosa`, which is also a person's name. An unknown column of text no longer causes a question if most names
have several words, which accepts the risk of a list whose given names are mostly compound and whose surnames have an unknown header.

These rules made the import longer than before, by more than the registry's code shrank.

## Interrupted commands

`test_interrupted_commands.py` kills each command at each rename, fsync, connection, read from a socket and write. It found that an interrupted `cooperative init` refused its own directory.
Reading for it showed that an interrupted `key import` left an empty output file that blocked the repetition.
