# A station on 14 boards

## Problem

A station has 14 boards of 4 GB, but every figure used 17 machines. The layout must hold 25 sessions of 4,000 tokens
at 5 bits, and keep answering while two devices lie and one reboots.

## Options

The memory figures are from `codedlm plan`, with 3.82 GB for the nodes of each board and f = 2. They are not measurements.

| Coordinators + devices | k | Devices that may be down beside two liars | Shards of `13b`, GB | Sessions of `13b` | Sessions of `14b` |
|---|---|---|---|---|---|
| 3 + 14, on 17 boards | 8 | 2 | 1.29 | 36 (at 3.5 GB) | 27 (at 3.5 GB) |
| 3 + 11 | 5 | 2 | 2.17 | 15 | 9 |
| **3 + 11** | **6** | **1** | 1.74 | **27** | 18 |
| 3 + 11 | 7 | 0 | 1.43 | 36 | 27 |
| 4 + 10 | 6 | 0 | 1.70 | 28 | 20 |
| 3 + 14, three boards with both roles | 8 | 2 | 1.29 | 9 | 3 |
| The same | 10 | 0 | 0.97 | 18 | 3 |

Only 3 + 11 with k = 6 meets both needs for `13b`. None of these layouts meets both for `14b`. The default keeps the
margin there and lets 7 of 25 long sessions wait, and `-k 7` makes the other choice.

At the former budget of 3.5 GB, a device of that layout holds 21 sessions. At 3.8 GB it holds 24, because each of three
owners must be able to admit 9. The budget of 3.82 GB was chosen because it fits. It leaves 0.47 GB of 4 GiB, which no real
board has confirmed.

A board with both roles that stores weights but no cache shares was not built. Its shards and buffers would take 1.5 GB of
the coordinator's 2.0 GB of resident cache, and cache rounds would have only 11 devices at k = 8.

## Fault margins

Each of the four layouts with three coordinators and k up to 8 ran on `tiny`, once without liars and once with two
`random_in_range` liars. It answered with n - k - f dead devices, or n - k - 2f beside the liars, and paused with one more.
After both exclusions it survived two further dead devices. Every answer equalled the reference.

We had expected `off_by_one` liars to pause the station at the same point, but it answered with one more dead device. The
likely reason is that such a liar spoils one tile, which the other liar helps to accept, and each exclusion lowers the quorum.

## The coordinators' links

A coordinator's incoming link limits the main job. With both roles, the board's own share uses no link, but the
other two owners' requests arrive on it. `small` at 5 bits, 25 answers of 32 tokens, two excluded liars and links of
40 Mbit/s, in three alternating runs:

| Layout | KB per token into the coordinators' boards | Tokens/s |
|---|---|---|
| 17 boards | 446, 453, 450 | 24.0, 11.0, 12.9 |
| 3 + 11, k = 6 | 417, 426, 421 | 27.7, 16.7, 15.7 |
| 3 + 11, k = 7 | 442, 446, 433 | 16.9, 9.3, 16.7 |
| Three boards with both roles | 617, 621, 604 | 13.6, 14.5, 23.5 |

Both roles put 46% more bytes on that link than 3 + 11, so they lower its limit by 31%. The speeds show nothing: other work
kept the load average between 50 and 230. An earlier series at 15 Mbit/s, with a load average near 90, gave 10.9, 9.0 and
7.4 tokens/s on 17 boards; 8.9, 6.0 and 10.1 with k = 6; 11.3, 10.5 and 9.9 with k = 7; and 5.5, 7.4 and 7.8 with both roles.

The cost of 3 + 11 is on the devices. After two exclusions, 9 of them do the work of 12, so a station that is limited by its
devices would be a quarter slower than on 17 boards.
