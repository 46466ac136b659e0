# 25 sessions of 4,000 tokens on a station

## Problem

The [narrow cache](narrow-attention.md) should make these sessions twice as fast as in 0f04fac, and keep 60% of the short-context rate, on 17 boards and on 14. No station had been timed.
Earlier runs of `sessions` on 0f04fac had only exceeded their timeouts: with two layers, it needs 110 to 130 s.

## The priority of attention

On Zen 3 a row's attention takes 0.17 ms at 930 positions and 0.65 ms at 4,000, so an owner has 5.4 ms in each layer, and not the 9 that I expected. A lane queued all of its 2.7 ms at once.
The other lane's replies waited behind that in one queue, while the devices had nothing to do.

These figures are **simulated**: the product's engines and devices ran 6 layers of `13b` in virtual time, with modelled Zen 3 costs, gigabit links, two exclusions and stalls. Each is the mean tokens/s of three seeds, which differ by up to 20%.

| Design | 11 devices, 4,000 positions | 14 devices, 4,000 | 14 devices, 900 |
|---|---|---|---|
| One queue, tasks of 0.33 ms | 180 | 214 | 266 |
| Attention yields to the checks of replies | 195 | | |
| **The same, with tasks of 0.08 ms** | **196** | **235** | **272** |
| The same with one merged lane; with none | 170; 191 | | |
| Short contexts | 222 | | |

The priority gains 8%, and the shorter tasks nothing measurable. They are kept because a slower core has four times the wait. Their count is a multiple of the thread count, since five tasks of
eight heads leave one of four threads with three. One row was already split among four threads from its second block on, so the smallest task for a worker stays at 64 kB.

## The kernels

The two narrow products are 68% of a row at 4,000 positions, and the softmax 17%, by a profile of the AVX2 path on Zen 5. Applied to Zen 3, that is about 98 G products per second, with unpacking and checksums.
A step has 123 vector operations, or 31 cycles, and takes an estimated 44. Widening after 8 words in place of 4 needs an offset, and by count saves no operation. Keeping the sums in registers might
gain a tenth, which would be about 1% of a station's rate. Neither was built.

## 14 boards

`--boards 14` has 11 devices with k = 6, and no shared board. `--boards 14 --devices 14` puts devices on the coordinators' boards, but admits only 15 such sessions. For that layout I simulated
three shared links at 900 positions: 266 tokens/s against 269 with separate ones. Planning those devices as 1.3 and 2 times as slow gave 248 and 254, so the tile plans do not know about shared boards.
Shared cores were not simulated; the devices' reported speeds are meant to cover them.

## Results

This is one run of each version and layout on an otherwise idle Zen 3, with two liars and 0.8 stalls per device and second. The model has two layers and 1,600 tokens. The windows last 6 to 14 s.
The comparison with the reference exceeded its 40 s, so **these tokens are unchecked**.

| | 17 boards: b82b3b3d | 0f04fac | 14 boards: b82b3b3d | 0f04fac |
|---|---|---|---|---|
| Short contexts, tokens/s | 634 | 557 | 654 | 620 |
| 4,000 tokens, tokens/s | 577 | 270 | 599 | 294 |
| The same in ms per layer | 21.7 | 46.3 | 20.9 | 42.6 |
| The busiest owner's CPU, ms per layer | 17.6 | | 16.2 | |
| Cache rounds/s | 0 | 737 | 0 | 1,005 |
| Before and during a rebuild, tokens/s | 464, 465 | | 511, 542 | |
| Its largest gap, s | 0.41 | | 0.21 | |
| The 6 s after the leader's SIGKILL, and then, tokens/s | 152, 377 | | 168, 318 | |
| Its largest gap, s | 1.04 | | 1.00 | |

The speedups are 2.14 and 2.04, and the second is within the noise of 2. The ratios of 91% and 92% are too high: a short-context layer takes 19 to 20 ms here, and took 15 in a 40-layer model at 900 positions.
If none of that overhead left the long run, its ratio to such a model would still be 70%, and 60% down to 13 ms. The owner's CPU is the nearest limit, at about 80% use.

With the full LM head, 0f04fac had 74% on 14 boards in place of 47%, which is why the vocabulary now shrinks too.

## Memory

Two layers say little about memory, because the fixed part dominates. A throw-away model with the 40 layers and the blocks of `13b`, but a hidden size of 1,024, has the real cache and quick prompts.
On 14 boards, devices peaked at 1,195 MB of 2,118. The coordinators, with etcd, stayed at about 3,140 MB of 3,267 through the prompts, but [reached 4,113 MB](bugs/starved-bulk-tasks-exceed-memory.md) once attention saturated them.
After the fix, one run with a coordinator's loss peaked at 3,168 MB. Four of its answers, two of which had moved, were compared with the reference and equal it.
