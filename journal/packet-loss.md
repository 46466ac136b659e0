# Packet loss and late relays

A round of `13b` delivers about 300 request datagrams and 130 reply segments, and asks no spare device. At 1% loss, nearly
every round therefore waits for a repair. That cost the streaming engine 55% of its throughput, and 71% through relays.

Figures are tokens/s of 25 decoding requests on the 5-bit `13b`, with two excluded liars and stalls, behind the
[emulated switch](emulated-hardware.md) at 1 Gbit/s. Each is one window of 2.5 to 6 s, and repeats differ by 5 to 10%. These
runs did not compare their tokens with the reference; the cluster tests do so under loss.

The load tool's loss was not faithful. `nftables` saw offloaded packets of up to 44 frames, and dropped each as a whole, so
there were far fewer loss events. It now has the switch port segment them first.

## Each change

Zen 3, with 8 of the 40 layers. Two figures in a cell are from two machines.

| Version | No loss | 1% | 5% | Relays, no loss | Relays, 1% |
|---|---|---|---|---|---|
| Before | 165, 172 | 75 | 25 | 153, 158 | 45 |
| Immediate repair requests, parity and TCP probes | 160, 177 | 142, 160 | 98 | 147, 147 | 124 |
| The same without probes | | 94, against 142 | | | |
| The same without parity | | 135, against 160 | | | |
| The same with CUBIC instead of BBR | 163 | 128, against 142 | 25 | | |

- **Replies stay on TCP.** Parity for replies would take 8 to 25% of the link that limits the station, so it was not built.
  A padding frame after a write makes the kernel retransmit a lost tail within a round trip, even while the device computes.
- **The probe's delay.** The guess that the earliest probe is best was wrong, probably because each costs a busy device a
  timer and a `send`. Against 180, 179 and 181 without loss, 1% gave 152, 142 and 156 with a delay of 20 µs; 164, 163 and 151
  with 120 µs; and 164, 175 and 157 with **400 µs**. Three more runs, on a host that withheld CPU time, ranged from 50 to 171.
- **When probes start.** In all runs on this page, one retransmission started them. Jitter alone causes retransmissions, so
  they now need two within 128 writes that the peer did not report as duplicates. That rule was not timed.
- **Parity precedes a group's last datagram.** Only the last datagram of a segmented send may be short, so parity at the end
  would need a second system call. It is off without loss, because requests fill most of a device's link.
- **BBR is requested explicitly.** These machines use it by default, which hid CUBIC's collapse at 5%.

## All 40 layers

| Machine and version | No loss | 1% | 5% |
|---|---|---|---|
| Zen 3, commit 3606959 at 4 bits | 30, 30, 27 | 17 | 4 |
| Zen 3, probes after 20 µs | 38, 42, 41 | 30, 34, 33 | 19, 19 |
| Zen 5 beside builds, probes after 20 µs | 45, 50, 48 | 40 to 48, mean 44 | 22 |
| **Zen 3 on a busy host, probes after 400 µs** | 25, 27, 25 | 22, 24, 25 | 13, 13, 14 |
| The same through relays | 20, 26, 25 | 20, 21, 22 | |

So 1% costs about 8%, with runs from 0 to 13%, and 5% costs half. At 5%, rounds are hedged three times as often.

## Why stations decayed to unicast

| Cause | Change |
|---|---|
| Any repair banned a relay, and with all relays banned a frame went by unicast. At 1% loss an owner sent 3.2 times the bytes | Such a relay only comes last |
| Three late frames counted as three lost ones. Streamed input rows make that one stall of one relay | A device that has had any message in the last 0.2 s stays on UDP |
| A suspension doubled if it recurred within 10 s, so one short outage every few seconds ended in permanent unicast | It doubles only if UDP delivered fewer than 64 frames in between |

The third cause spoiled the later cases of the first sweep, which are left out above: restarting the switch between cases was
such an outage.

A repair timeout that follows the observed lateness would let a tampered relay raise it without bound. Its limit therefore
follows the duration of a repair, which passes through no relay. The first setting was too eager, and cost relays 4 to 7%
without loss: a limit of 4 ms, a decrease of 1/8 per request, and notices after 1 ms gave 155 and 138. With 10 ms, 1/64,
5 ms and a 50 ms demotion it gave 160 and 158. The defaults are 10 ms, 1/32 and 4 ms. The demotion stays at 1 s, because it
bounds how often a tampered relay is used. Two relays instead of three gave 134 and 151, and relaying frames from 1.5 KB instead
of 4 KiB changed nothing.
