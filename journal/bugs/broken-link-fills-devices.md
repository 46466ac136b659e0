# A broken link between two coordinators made them reserve more memory than the devices have

- **Found by.** An independent tester (a model).
- **How it showed.** All nodes were alive, but 3 of 18 acknowledged requests were refused because devices did not store their blocks.
- **Cause.** An owner counted only the peers that it heard directly. Both ends of the link took half of the capacity, and the third
  coordinator a third.
- **Fix.** Each coordinator relays the reservations of its responsive peers, and an owner counts a peer that it hears of in either way.
  [Evicting unused blocks](paused-coordinator-holds-device-cache.md) alone is not enough, because running sessions can exceed the memory.
- **Cost.** A new field in the load report, which older coordinators ignore. A failed owner's part is free up to 0.1 s later.
- **Test.** `EngineDeviceMemoryTest.BrokenLinkBetweenOwnersRaisesNoLimit`.
