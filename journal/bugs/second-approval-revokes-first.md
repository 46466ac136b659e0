# Two clicks on the station page gave two spares the same slot, so the second revoked the first without a question

**Found by** an independent tester of the clients and pages (a model).

**How it showed.** Two devices were excluded, and both forms offered slot 0. After both Approve buttons were clicked one second apart,
device 1 was still excluded.

**Cause.** The page decided from the list as it was drawn, did not refresh after an approval, and hid failed refreshes. The request did
not say which device it meant to replace.

**Fix.** The page sends the generation and state that it shows, and the coordinator answers 409 if the slot has others. The store
already admits one board for each generation, so the check and the commit cannot be separated by another approval. The page refreshes
after each approval, and says when a refresh has failed.

**Cost.** Two optional members in the request. A coordinator of an earlier version refuses them, if the page fails over to one during
an upgrade.

**Test.** `test_page_keeps_the_selected_slot_and_replaces_only_the_device_that_it_shows` in `tests/boards/test_board_choice.py`.
