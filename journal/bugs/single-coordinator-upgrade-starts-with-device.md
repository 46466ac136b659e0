# `upgrade` started with a device if the store had one voter

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** On a station of 0.2.0 with one coordinator and a spare device, the command upgraded that device first. The coordinator could
not talk to it, so the command failed after its timeout and left the station degraded.

**Cause.** The command took the first node that was safe to restart. The only voter never is.

**Fix.** While coordinator 0 runs an outdated version, only coordinators' boards are selected. That also covers two coordinators, which have one
voter too. With real programs, upgrades then passed from 0.2.0 with one and two coordinators, and from 0.3.0 with one. No attempt failed.

**Cost.** None known. The restart of the only voter interrupts the station, as it did before.

**Test.** `test_only_voter_is_upgraded_before_the_devices`.
