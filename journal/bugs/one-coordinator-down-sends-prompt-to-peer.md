# With one `--url` whose coordinator was down, a client sent its prompt to a peer station

- **Found by.** An independent tester of the fleet (a model) saw it once, and a test repeated it.
- **How it showed.** `ask`, or a starting proxy, used a peer at once although two coordinators of its own station worked. The answer had the peer's system prompt.
- **Cause.** The client saved its station's peers, but not its station's other coordinators, and took the failure of the only URL that it knew for a dark station.
- **Fix.** The saved list has both. The client tries the saved coordinators before it takes the station for dark.
- **Cost.** A client with one URL that starts while its station has no power waits for each coordinator, up to 5 s each, as one with all URLs does.
- **Test.** `test_ask_stays_at_its_station_while_only_the_named_coordinator_is_down`.
