# A revocation by name misses a replacement key from a computer whose clock is ahead

- **Found by.** An independent tester of the registry's fixes (a model).
- **How it showed.** A laptop that reached no station, with its clock two hours ahead, revoked a name and created a new key for it.
  The office then revoked the name, and the new key went on working.
- **Cause.** A replacement key is valid because its serial follows the revocation that its signer knew. The office knew neither,
  and its own revocation has an earlier time.
- **Open.** The two copies have exchanged nothing, so only their clocks order the two commands. The same records result if the office
  revokes first and the laptop then issues a replacement. Counting revocations instead of using times fails likewise, because both
  copies count one. Letting every concurrent revocation win needs the registry to keep all revocations of a name, which is a new
  format, and has not been tried. The key appears in `key list` after the laptop's sync, and a second revocation covers it.
- **Test.** `tests/test_member_keys.py`, `test_name_covers_a_replacement_key_from_a_copy_with_a_wrong_clock`, which is expected to fail.
