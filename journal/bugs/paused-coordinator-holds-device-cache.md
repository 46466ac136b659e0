# The blocks of a paused coordinator filled the devices, and the others refused admitted requests

- **Found by.** An independent tester of the engine (a model).
- **How it showed.** With a full cache and a small resident budget, one coordinator got SIGSTOP. New requests paused with "fewer than 10
  devices are storing the attention cache correctly", and were refused. SIGKILL did no harm.
- **Cause.** After 1 s the other two divided the whole capacity between them. A device never evicted a block that a connected coordinator
  held, and a stopped process keeps its connections. The devices dropped the new shares, and no coordinator was over its own limit.
- **Fix.** A device now knows which blocks sessions use. An owner pins those, and a full device evicts the others and tells their holders.
  The pins of a coordinator that has been silent for 1 s do not count. Owners already repair or recompute a block that devices lack.
- **Not chosen.** Closing a silent coordinator's connections, which would not have helped [a healthy station](full-cache-pauses-healthy-station.md).
  Leaving a silent coordinator its third, which would have idled that memory for as long as it hangs.
- **The same mistake.** When an owner failed, the others admitted waiting prompts into its part, and then took its sessions over without
  admission. A test reserved 48 of 36 blocks that way. The failed owner's reservations now count against new prompts for 5 s.
- **Cost.** Three new messages, which older nodes ignore, so the fix takes effect once coordinators and devices are upgraded. A coordinator
  that resumes may recompute blocks. On a full station, a new prompt can wait 5 s longer after an owner's failure.
- **Test.** `EngineDeviceMemoryTest.OthersUseTheMemoryOfAPausedOwnersSession` and `WaitingPromptsLeaveRoomForATakeover`, and
  `BlockStoreTest.PinsOfAHolderDoNotCountWhileItIsSilent`.
