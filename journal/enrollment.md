# Enrollment: one image, one approval

## Problem

Counted from the guide, 40 stations took about 3,200 commands to install, because each board got its own
directory over SSH. A swap needed the station's CA keys. `replace` kept generations in the operator's
directory, so a backup reissued an excluded generation and reported success. Each station's CA could sign
for any site until the year 9999, and phones had to trust 40 of them.

## Decisions

Only the chosen options were built. The others were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is in the join file? | Only the root certificate | A shared token, as in k3s: every tampered board would know it, so it would prove nothing |
| Who connects? | The board polls, with its key in the TLS handshake | The station pushes: every board needs an open port. A bearer token per board: one stolen coordinator could replay it to collect another station's secrets |
| Discovery | Servers broadcast on their own IPv4 network; both sides also take explicit addresses | mDNS: a daemon on each board, and multicast is what cheap switches get wrong |
| The first coordinators | The operator's computer runs the same enrollment server | An election among blank boards: a tampered board could win the secrets |
| Who signs? | Coordinators hold the device CA's key, so one click suffices. The coordinator CA's key stays with the operator | Both keys on coordinators: old phones trust that unconstrained CA, so a stolen board could pose as any site |
| Who starts the nodes? | The unprivileged agent, as children | A root agent that calls systemd: root would parse network input. The cost is that two roles on one board share a user |
| A spare coordinator's address | The board adds it as a /32 | A new DHCP reservation for each swap: a second, router-specific step. Addresses that change: they are in etcd's membership, the devices' files and users' bookmarks |
| Reinstatement | The slot's generation rises, and the store remembers that the old certificate stands for it | Deleting the exclusion: loses the record, and a second lie would collide with the first one's evidence. A new certificate: boards without the agent could not collect it |
| The root's relation to a station | It cross-signs the existing coordinator CA, for one host | Certificates directly from the root: clients that trust the station's CA would break on adoption |
| Renewal | The operator pushes a new public chain | Boards renew by themselves: they have no reliable clock, and would need a long-lived CA key |

## What went wrong

- The first version added a coordinator's address silently. The tests passed, but the guide's test, which
  swaps a coordinator, took 82 s. The suspect was the other boards' ARP caches, which still named the dead
  board. With an ARP announcement, and with a shorter check for a running station, it took 34 s on a busier
  machine, and in a log of a swap the new coordinator was reachable 0.7 s after it saw its approval. The
  two changes were not timed apart. The same socket now probes first, so neither a mistyped address nor a
  replaced coordinator that reboots takes an address that is in use.
- A board's id was at first a bare fingerprint, which another board could have claimed as its serial number
  to make the id ambiguous. Ids now contain a character that serial numbers cannot.
- A root with only DNS constraints leaves IP addresses unconstrained, and the reverse. The missing type now
  gets a subtree that matches nothing usable.
- `station update` first restarted boards without asking whether the station could spare them. Its test passed
  on a station with n = k + 2f, and began to fail when the check was added. The test's station now has a margin.

## Limits

A serial number is a claim: without a secure element, the administrator's comparison with the label is the only
check. A stolen coordinator still means a new station. The root was tried with OpenSSL and Chromium, not on a phone.
