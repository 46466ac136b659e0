# The proxy sent open calls to a peer whose removal it had learned

- **Found by.** An independent tester of the fleet (a model), at 0813c3b3.
- **How it showed.** A call was open during `cooperative remove`. When the home station then lost power, the removed station got the member's key and the prompt.
- **Cause.** Each call copied the list of peers once, and `ask` never updated it.
- **Fix.** A call reads the client's current list before each attempt. `ask` updates that list every 10 s while its own station streams or refuses it. The first fix covered only streams, and a tester of the fixes (a model) showed the leak at a station with a full queue.
- **Cost.** `ask` makes one more call every 10 s.
- **Test.** `test_open_call_does_not_move_to_a_peer_that_was_removed_meanwhile`, `test_refused_ask_updates_its_peers` and `CallRouteTest.FollowsTheCurrentListOfPeers`.
