# Fitting a real board

All speeds of this project come from x86-64 machines, and its users have ARM boards. No board was available, so **every ARM figure here is an estimate**.

## What a board loses by default

A queueing model of version 0.4.0, fed with estimated step times, gave 14 Raspberry Pi 5 about 33 tokens/s for 25 answers (26 to 41), and 3.7 for one.

| Change | 25 answers | One answer | Where |
|---|---|---|---|
| Hold 2.4 GHz. The default governor sees quarter-busy cores, and has a floor of 1.5 GHz | up to 20% | up to 19% | The package |
| Halve each round's wait for wake-ups and stragglers | 15% | 14% | The rounds |
| Split one row's attention and nonlinear steps across the workers | 2% | 14%; 36% at 4,000 positions | The rounds |
| Overlap a device's decoding and I/O with its products | 6% | 3% | The rounds |
| Faster NEON kernels | 1 to 4% | 3 to 11% | The kernels |

## The frequency and the port

| Option | Outcome |
|---|---|
| A minimum utilization for the node's threads | Not built. Only the governor `schedutil` reads it |
| The node switches the governor for each request | Not built. It needs root in a process that parses the network's input |
| **A unit that the services want, and that stops with the last of them** | It also holds the frequency of an idle board, whose cores then sleep as before |

Users of the Pi 5 report 5 to 20% loss with Energy-Efficient Ethernet while all error counters stay at zero (raspberrypi/linux issue 7511). Error counts
alone would miss that, so health reports the feature itself. Every new station would then be degraded, so the unit turns it off.

## Memory

A board sold as 4 GB can have less than the default budget plus its operating system. Each node lowers its own budget, and the station has to follow its devices.

| Option | Outcome |
|---|---|
| A coordinator assumes that devices are like its own board | Wrong after the first swap |
| The smallest budget that any device reports | One liar could stop the station |
| The smallest budget after dropping f of them | One small honest board could not hold its shares |
| **The smallest, but at least 3/4 of the capacity after dropping (n - k) / 2** | It enters the capacity that a coordinator announces to the assigner, so no engine restarts |

A budget does not grow beyond its configuration, because a local station shares one large machine. A node does not know that it shares its board with the other role.

## The cost benchmark

The prototype was a program that called each step of a layer, and it would have had to follow every change of those interfaces. The tracer now samples the timed loop
of any existing benchmark, which it recognizes by the library's readings of the thread's CPU clock. For 8 rows it gave 755 and 529 µs for a data and a parity shard, where the prototype's
figures scale to 780 and 552.

The prototype's queueing model described separate rounds for each owner, and was not carried over. The estimate is instead the range between no overlap of the resources and the
combination that [overestimated](emulated-hardware.md#predicting-a-stations-speed) Zen 5 by 30 to 45% and matched Zen 3. Without overlap, one answer gets about as much as in the queueing model.
