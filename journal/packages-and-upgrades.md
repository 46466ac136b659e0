# One package, and the order of an upgrade

## Libraries

The first package depended on seven libraries of Debian 12 beside glibc, libstdc++ and OpenSSL, and did not install on
Debian 13.

| Option | Result |
|---|---|
| One package for each release | Every new release would need a new build, and boards of one station could tokenize with different Unicode tables |
| Private copies of the shared libraries | It needs no second build, but ships seven more files and a run path |
| **Static linking** | Chosen. protobuf, PCRE2 and utf8proc have archives. fmt, spdlog and toml++ are used header-only, which compiles more slowly, so only the package build does it |

prometheus-cpp has neither form, and only its text serializer was used. About 15 lines replace it. OpenSSL stays
shared, for its security updates. The header-only build made g++ 12 report a false `array-bounds` in a `std::vector`,
so warnings are errors only in the configuration that `./test` builds.

## Upgrade across a change of the device protocol

A quorum is 10 of 14 devices, so at most one version has one, and neither has while 5 to 9 devices are upgraded.

| Order | Result |
|---|---|
| One board at a time | The pause lasts for six restarts in sequence, and 0.1.0 refuses requests after 120 s |
| All devices first | A new device loads no shard until a new coordinator greets it, and no coordinator can hold requests |
| Devices that speak both protocols | No pause, but the whole former round service would have to stay |
| **Two coordinators, the devices together under a drain, the last coordinator** | Chosen. The pause is one device restart. Coordinator 0 is first because it assigns requests, so the drain is enforced by new code |

`codedlm upgrade` does not know this order. It upgrades whichever board is safe to restart, and drains when none
becomes safe. The last old coordinator is unsafe for as long as it is the only one that can answer.

A device of another protocol used to appear as `rebuilding` for ever, which would have blocked that rule. A new
coordinator now reports it as unavailable, and a new device does not answer an old coordinator's pings.

On `tiny`, with 17 containers, 25 clients and oversubscribed cores, the first run took 37 s. All 404 answers were
correct, 35 of them needed a reconnection, and the longest time without a token was 5.7 s. A second run took 46 s, with
373 correct answers and a pause of 6.6 s. Between two versions of one protocol, on 14 boards with 6 clients, the
upgrade took 67 s, broke no stream, and the longest time without a token was 0.8 s.

## A trap in images

All test boards first had the same serial number. Their `/etc/machine-id` was empty, as the guide asked, but systemd
filled it from `/var/lib/dbus/machine-id`. The guide now names that file too.
