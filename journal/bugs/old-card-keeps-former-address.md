# A voter's card from before its address change was never repaired

- **Found by.** An independent tester of the store (a model).
- **How it showed.** The coordinator stayed `recovering`, and `station update` waited for it until its timeout.
- **Cause.** Only the operator's computer can certify the new address, and the command offered files only if its own edit changed one.
- **Fix.** It also offers them if a coordinator's board is outdated.
- **Cost.** The repair still needs `station update` on the station's LAN.
- **Test.** `test_update_repairs_a_card_from_before_a_change_of_its_address` in `tests/boards/test_maintenance_waits.py`.
