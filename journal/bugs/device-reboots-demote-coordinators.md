# Rebooting devices demote healthy coordinators

- **Found by.** An independent tester of the core (a model).
- **How it showed.** With attention on the devices, three devices that restarted every 11 s caused 12 demotions in 8 cycles, and 5 in 6, each with the advice to check a cable.
- **Cause.** Until their repair, older blocks are on exactly a quorum of devices, so their cache rounds wait out each stall of a device. Owners differ in how many such blocks they have, and that wait raised both round costs.
- **Fix.** A cache round without a spare device is not measured.
- **Wrong guess.** Leaving out only the cache rounds that have asked all devices changed nothing, because a round that cannot replace a device does not enter that state early.
- **Cost.** While such rounds take most of an owner's time, only its pings show a slow port.
- **Test.** `EngineCongestionTest.WaitForAnIrreplaceableCacheShareIsNoLag`.
