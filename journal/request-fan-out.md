# Request fan-out

A round's request goes to 9 to 14 devices. With unicast, the coordinator's uplink carries three times
the bytes of its downlink, and its CPU encrypts every copy. [docs/design/network.md](../docs/design/network.md)
describes the result.

All figures are from a **shared** 32-core virtual machine at a load average of 70 to 80.

## Authenticating one copy for many devices

Devices are untrusted. With a plain group key, one of them could forge the input of another, whose
honest share would then look like a lie.

| Option | Outcome |
|---|---|
| A MAC per device over the payload | Rejected: the coordinator still reads the payload 14 times |
| A signature per message | Rejected: each device would pay a public-key verification per round |
| The device returns a MAC of its input, checked only before an accusation | Rejected: it saves the hash, but one device could spoil every round, and it changes the evidence rules |
| Multicast payload, with its digest in a TLS frame to each device | The first design. Dropped before it was built: it keeps 14 TLS writes per round. |
| Digest and key sealed per device inside the first datagram | **Chosen.** 44 bytes and one small AES-GCM operation per device |

"A lost datagram is one more erasure" would make the engine aware of the transport. Instead the
transport repairs losses and keeps the order, so the engine and the simulator are unchanged. A round
still does not wait for a repair, because it needs only a quorum.

## On capped links

The machine was too busy for a gigabit run, so the links were slowed until they, and not the CPUs,
were the limit: `small`, `up --namespaces`, `tbf` at 20 Mbit/s with a 6 KB burst, 3 coordinators, 25
requests of 2 + 8 tokens, no faults. Three alternating runs with new prompts; every token equalled the
reference. Bytes are means per node.

| Fan-out | Tokens/s | Coordinator sent, MB | Coordinator received, MB | Device sent, MB |
|---|---|---|---|---|
| Unicast | 4.1, 4.1, 4.1 | 112 | 41 | 8 |
| Relays | 6.1, 6.4, 5.7 | 56, 50, 60 | 40 | 23 |
| Multicast, switch floods | 8.0, 8.1, 8.0 | 14 | 60 | 8 |
| Multicast, IGMP snooping | 10.8, 10.8, 10.7 | 14 | 38 | 8 |

- With multicast, the replies are the limit: they fill 82% of the coordinator's downlink.
- The first namespace switch flooded, like an unmanaged one. That costs a quarter of the throughput,
  because each coordinator also receives the other two's requests. The design's roofline omits this.
- Three relays should need about 40 MB. The rest is repair of datagrams that were late and not lost:
  no queue dropped a packet, yet devices were suspended 13 to 47 times per run. The timeouts are
  fixed, and these links are 50 times slower than the ones they were chosen for. Waiting while
  datagrams still arrive would avoid this, but would let a tampered relay stall its targets by
  trickling.

## On loopback

`fan_out_benchmark`: the coordinator thread's CPU time for one round with 14 replies, three runs.

| Request / reply bytes | Unicast, µs | Multicast, µs |
|---|---|---|
| 512 / 256 | 177, 201, 236 | 168, 184, 189 |
| 8,000 / 3,700 | 304, 323, 227 | 198, 257, 260 |
| 64,000 / 30,000 | 1,052, 995, 938 | 469, 581, 498 |
| 1,000,000 / 470,000 | 19,421, 12,590, 16,779 | 8,012, 6,332, 7,645 |

Large rounds cost half. Small ones are within the noise, because wake-ups dominate
([transport.md](transport.md)). UDP segmentation and receive offload move 44 datagrams per system
call. A device pays SHA-256 and AES-CTR instead of one AEAD pass.

## Not built

- Pacing. If three coordinators overflow a switch port together, every device loses the same
  datagrams, and each is repaired separately. Repair is TCP and at most the cost of unicast, so this
  cannot collapse. No device port dropped a packet above, nor with 105 KB buffers at 100 Mbit/s; in
  that run the coordinators' ports did, under the replies.
- IPv6 multicast. An IPv6 station uses unicast.
