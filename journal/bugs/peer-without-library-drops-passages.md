# `ask` took a peer without a library for a search without results

- **Found by.** An independent tester of the fleet (a model), by reading. A test with scripted stations showed it.
- **How it showed.** While its station was dark, or only loading its library, `ask` sent the question without passages and without a notice if the first peer had no library.
- **Cause.** Any successful response of a peer ended the search.
- **Fix.** `ask` tries the other peers, and waits for a station that still answers. If the station is dark and no peer has a library, it asks without passages and says so. The chat page always said that it had none.
- **Cost.** Users of a fleet without any library get that notice during an outage too.
- **Test.** `test_ask_does_not_take_a_peer_without_a_library_for_an_empty_search`.
