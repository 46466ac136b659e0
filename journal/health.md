# Health of one station and of forty

## Problem

The status said "ready" with six boards excluded, with every disk full, and while a peer station did all the work. A
technician also had to ask each of 40 stations separately.

## Collecting the fleet's health

| Option | Assessment |
|---|---|
| The page or the command asks every station | It needs a route, a trusted certificate and a key for each station, and waits for each one that is down |
| A central collector | One more machine to run. Prometheus already fills that role for those who have it |
| Stations send summaries over their peer links (chosen) | One address and one key show everything. A station that is cut off sees all others as unreachable |

Coordinator *i* connects only to coordinator *i* of a peer, so one dead coordinator would make a working station look
unreachable. Coordinators therefore forward summaries within their station. A summary from a coordinator with a majority
overrides one from an isolated coordinator, which reports a pause although the others serve.

## Measuring without false alarms

- **Disks.** Every SD card stalls now and then, so the longest sync says little. The reading is the third longest of 12
  probes. The kernel's disk statistics would need no write, but they miss a file system that has become read-only.
- **Links.** An average round trip rises with load and with each stall. The minimum of 50 pings does not, and a device is
  named only if it also stands out from the median.
- **Round latency** is shown but is no reason. Its moving average keeps its last value while the station is idle, so one stall
  at the end of an answer would leave the station degraded until the next question.

## What failed

The first browser test with 40 stations on one machine never showed all of them as `ok`. The load average was over 150, and the
logs showed coordinators that ran less than 25% of the time, which health reports as an impairment.
A second run, at a load average of 190 on 12 cores, did not finish in 9 minutes. The unchanged test passed in 108 s once all 32
cores were available: `CODEDLM_FLEET_SIZE=40 pytest tests/pages/test_fleet_page.py`, with one coordinator and four devices for
each station, on the loopback interface.
