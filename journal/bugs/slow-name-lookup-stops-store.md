# Slow lookups of a dead coordinator's name stopped the other two

An independent tester of the core (a model) found it on a real station whose hosts were DNS names. One coordinator is killed while the DNS server does not
answer. The other two then answered nothing for 18 to 38 s. Nothing was lost.

## Cause

Asio resolves all names of an event loop on one thread. Each attempt to reach the dead coordinator blocked that thread for 10 s. The etcd client sent even
127.0.0.1 through it, so each new connection to the local member waited too.

## Fix

`HostResolver` gives each name its own thread, and concurrent lookups of one name share it. An IP address needs no lookup. The etcd client and all
channels between nodes use it. In the tester's script, the longest time without an answer fell from 37.5 s to 1.9 s.

## Cost

One thread for each name while its lookup runs. No address is cached, so a node that restarts still needs the DNS server.

## Tests

`NameLookupTest.SlowLookupDelaysNoOtherHostAndIsShared` and `EachCallerGetsItsOwnPort`.
