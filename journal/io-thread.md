# Device I/O on a thread of its own

The target: a coordinator on four [slow cores](emulated-hardware.md#slow-cores) reaches 80% of the rate of one full-speed
core. The guess was that TLS and sockets would saturate the engine's thread, and needed their own. It was built, gained
nothing, and is kept in commit a91ae28. **The target is missed**, at 74% on Zen 3 and 55% on a loaded Zen 5.

That commit runs TLS and the multicast layer on one further thread, and hands calls and events over in batches. It has unit
tests, and was not run under ThreadSanitizer.

## Results

Tokens/s of 25 decoding requests on the 5-bit `13b`, with gigabit links and two excluded liars. Each figure is one window of
2.5 to 4.5 s. The I/O thread replaces one of three workers, and needed a restart, so those rows do not alternate with the others.

| Coordinator | Zen 3, with stalls | Zen 3, 8 of the 40 layers | Zen 5 beside builds, 8 layers, the one slowed owner |
|---|---|---|---|
| One full-speed core | 38, 42, 41 | 165, 167 | 86, 94 |
| **Slow cores, I/O on the engine's thread** | 30, 29, 31 | 117, 127 | 48 to 59, median 50 |
| The engine also takes tasks while all workers are busy | 28, 32, 32 | 122, 147 | |
| The workers poll for 3 ms | | 127, 136 | |
| Both | 29, 30, 30 | 131, 132 | |
| Slow cores, I/O thread | 30 | 96, 126 | 51, 53, 53 |
| The same with both | 29, 31 | 76, 129 | |

The first figure of each pair in the middle column comes from a run in which the host withheld CPU time. On such a host, a
later run of the first two rows gave 25, 27, 25 against 16, 16, 16. An I/O thread beside three workers gave 119 against 136
without it, and 114 if it slept instead of polling.

## Why

No thread is saturated. Each worker runs for 6 to 8% of the time, of the 33% that it has, and a sleeping I/O thread for 16%.
But a round takes about 2 ms longer. The likely cause is that its end is serial: the last frames of 12 devices are read and
decrypted, the last rows are verified, and the next input is encrypted and sent. Moving a step to another thread does not
shorten it. On a full-speed Zen 3 core, `recvfrom` takes 5% of an owner's time, the ciphers 5% and `sendto` 2%.

Not built: connections spread over all four threads, which would read those last frames in parallel. From the profile above,
it would gain an estimated 8%.
