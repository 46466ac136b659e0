# One flipped bit in a received share got an honest device excluded

- **Found by.** An independent tester of the engine (a model). The manual had listed this memory as unchecked.
- **How it showed.** Half of the devices were paused, so that the shares of the others waited for their comparison, and one bit of such a
  share was flipped. Its device was excluded, and the evidence verified.
- **Cause.** Nothing showed that the share was still what the device had sent. The confirmation of the evidence used the same bytes.
- **Fix.** Each piece gets a checksum when its reply is parsed. Before a share counts as wrong, the collector decodes the piece again,
  compares that with the copy for the evidence, and then verifies the checksum. The second decoding covers the collector's own buffer. A
  changed share is counted as `round_state` damage and ignored.
- **What remains.** Damage that makes a piece malformed, or
  hits a digest, suspends the device for 3 s and is no evidence. A [later fix](partial-frame-excludes-honest-device.md) covers frames that have arrived in part.
- **Cost.** One checksum over each received share. No format changes.
- **Test.** `ShareCollectorTilesTest.ShareThatIsDamagedBeforeItsComparisonIsNoEvidence`, which flips a bit in each byte of a piece while
  another device really lies, and `ShareThatWasDamagedWhileItWasReadIsNoEvidence`.
