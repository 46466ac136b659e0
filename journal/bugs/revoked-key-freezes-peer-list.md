# A client whose key was revoked kept its list of peers for ever.

Found by an independent tester (a model). A proxy serves other users' keys after its own is revoked. It reached its station, but never learned of a removed peer or of `keep_prompts_local`,
so an outage would have sent those users' keys and prompts there.

**Cause.** Every failed update kept the former list.

**Fix.** Status 401 or 403 empties the list, and deletes the saved one.

**Test.** `test_client_forgets_the_peers_when_the_station_refuses_its_key`, with `ask`, which shares this code with the proxy.
