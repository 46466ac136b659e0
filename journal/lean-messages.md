# Lean messages

## The problem

A layer of the main job costs an owner about 245 reply frames of 0.5 to 8 kB and 27 multicasts of 4 to 12 kB. A model of the rounds, fitted to 0f04fac,
put the overhead above the system call and the cipher at 15 µs per frame and 30 µs per multicast, and at 7 µs per message on a device.

All figures are from a shared Zen 5 virtual machine at load averages of 15 to 180. Nothing was measured on ARM.

## Method and result

`message_benchmark` sends that traffic through the real transports and through bare sockets in turn, on one thread. *Cold* reads 2 MB before each step,
as the arithmetic does. Cells are µs above bare sockets, so they **include** the ciphers and the hash, in three alternating runs.

| Step, cold | Bare sockets | 0f04fac | Records and loop | With the block cache |
|---|---|---|---|---|
| Owner receives a reply | 7.6 to 8.8 | 10.7, 8.5, 8.9 | 3.2, 3.1, 2.9 | 2.2, 2.5, 2.4 |
| Device sends a reply | 8.8 to 10.8 | 11.0, 7.1, 8.4 | 3.0, 3.7, 3.5 | 4.1, 4.4, 3.8 |
| Owner sends a request | 23 to 33 | 52, 34, 45 | 24, 25, 26 | 28, 31, 25 |
| Device receives a request | 2.9 to 3.7 | 23.7, 14.9, 15.6 | 13.7, 13.1, 13.3 | 13.1, 12.8, 13.5 |

| Step, warm | Bare sockets | 0f04fac | Records and loop | With the block cache |
|---|---|---|---|---|
| Owner receives a reply | 5.4 to 5.8 | 6.0, 4.6, 4.5 | 3.2, 0.8, 1.1 | 1.0, 0.5, 0.5 |
| Device sends a reply | 6.0 to 6.4 | 4.4, 4.8, 4.5 | 2.9, 2.2, 2.5 | 2.8, 2.0, 2.1 |
| Owner sends a request | 15 to 17 | 24, 25, 25 | 22, 18, 20 | 19, 17, 19 |
| Device receives a request | 1.7 | 12.2, 13.1, 12.3 | 12.3, 10.2, 10.5 | 11.8, 10.0, 11.1 |

The owner's cost of a reply above the socket fell by three quarters. **A request's fell by only 15 to 40%**, because its format fixes much of it: on each end 5.3 µs
of SHA-256 and 1 µs of AES-CTR, and on the owner 2.4 µs for 12 entries. On loopback the sender also pays for 12 deliveries, which on a board are the
receivers' interrupts. The block cache seems to cost the two cold sending steps up to 1 and 5 µs, about as much as the runs vary.

The records were also measured without the loop, but not alternating with bare sockets, and the machine's load hid their gain.

## Ciphers

Nanoseconds to set a nonce, encrypt and take the tag; the least of 30 runs.

| Bytes | OpenSSL 3.0: GCM | ChaCha20-Poly1305 | OCB | libgcrypt 1.10: GCM | ChaCha20-Poly1305 | **OCB** |
|---|---|---|---|---|---|---|
| 28 | 315 | 587 | 326 | 158 | 468 | 149 |
| 512 | 485 | 754 | 370 | 220 | 600 | 146 |
| 3,000 | 1,400 | 1,400 | 736 | 816 | 1,969 | 308 |
| 8,192 | 2,521 | 2,328 | 1,408 | 1,738 | 3,478 | 561 |

| Option | Outcome |
|---|---|
| A private record format on exported keys | Not built. Release 0.4.0 would have needed OpenSSL's path beside it |
| **TLS 1.3 records on the handshake's secrets** | One path for both releases, tested against OpenSSL's own records. [transport.md](transport.md) had rejected this for large frames, where copies were 10% |
| **AES-OCB by ALPN** | About 30 more lines. The first record keeps the suite's cipher, or a refused client could not read the alert |
| BLAKE2b or SHA-512/256 for the multicast | 15 µs for 8 kB, against 4.6 for SHA-256, in either library |
| A MAC of the whole request for each device | Not built. It would save a device 4 µs. The owner would pay 12 passes, about as much as SHA-256 here, and an estimated 6 times as much on a Pi |
| **Message keys drawn 256 at a time** | One draw takes 1.1 µs |

## The loop

Asio read each stream socket a second time (0.3 µs), re-armed a UDP socket after each wake-up (0.3 µs), programmed a kernel timer for an earliest task (0.6 µs, and an
interrupt), and the polling loop yielded after each empty poll (0.6 µs). The loop now has its own epoll set, queues and timer heap. Asio does not expose its
descriptor, so the loop's set is nested in Asio's, and a wake-up from sleep costs two more system calls than the least possible.

## Allocation

`malloc` was 4% of an owner's samples, a tenth of its busy time. Preloaded mimalloc 2.0 saved about 0.6 µs per warm reply, and jemalloc 5.3 up to 0.5 µs. Neither is used,
because the memory plans and `HeapTrimmer` rest on glibc's behavior. Manual alignment alone gained nothing measurable. A thread's cache of blocks up to 16 KiB saves 0.3
to 1 µs per received reply. It did not lower `malloc`'s share of a station's profile, so most of that is not small `Buffer`s.

## Threads

`hand_off_benchmark` on two cores, in µs, with a poll duration of 3 ms:

| Case | 0f04fac | Now |
|---|---|---|
| An empty task, there and back | 7.7 to 23 | 0.6 to 0.8, once 2.6 |
| Two tasks of 30 µs for one worker and the loop | 71 to 88 | 32 |
| `ParallelFor` of 30 µs, after a pause of 10 µs | 31 to 35 | 31 |
| The same after 150 or 500 µs | 60 to 69 | 31 |

The queue kept its mutex: at 0.7 µs a lock-free one has nothing left to gain. Reading and decrypting on workers was not built or measured.

## What remains: acknowledgements

In a profile of 25 answers on the emulated switch, `recv` is 5 to 11% of the owner's core, and 70% of that is the TCP acknowledgement that it sends. All ciphers and
hashes are 2.7%. About 40% of the acknowledgement's time is the emulator's bridge.

| Attempt | Outcome |
|---|---|
| Delayed acknowledgements by `TCP_QUICKACK`, in commit 80fa804e | 8 to 15% fewer per received segment, and 209 against 208 tokens/s on 8 layers. Linux acknowledges anything longer than one segment at once |
| A clamped window, so that the receive interrupt sends them | It moved 1 to 3 µs out of `recv` on loopback, and nothing on the switch. It would save no CPU time anyway |
| Replies by UDP | Not built. The model of the rounds gains 3%, and it needs its own congestion control and loss recovery |

## Packet loss

One loop played an owner and 12 devices in a network namespace, with random drops by `nftables`. A round is one multicast of 1,000 bytes and **all** 12 replies of 1,200.
Cells are µs per round, in three alternating runs of 2,700 rounds.

| Loss | 0f04fac: median | Mean | Now: median | Mean |
|---|---|---|---|---|
| 0 | 213, 214, 264 | 220, 219, 262 | 214, 162, 214 | 211, 169, 211 |
| 1% | 297, 309, 290 | 992, 922, 1,129 | 190, 193, 170 | 833, 891, 961 |
| 5% | 671, 677, 800 | 3,366, 3,268, 3,348 | 558, 528, 627 | 2,705, 3,173, 3,466 |

Without loss, BBR delivered replies of 3, 8 and 24 kB in a median of 37, 125 and 383 µs through a gigabit `tbf` queue, and CUBIC in 30, 115 and 365, in one run. Starting with
CUBIC, and changing to BBR at the first losses, might thus save a lone question 1 to 2%. It was not tried on a station.
