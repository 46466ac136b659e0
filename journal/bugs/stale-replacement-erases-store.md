# An approval that was not in the store made current coordinators erase their stores

**Found by** a developer of the boards' software (a model), by reading the code, and then by trial with real processes.

**How it showed.** In two ways, both since a [replaced board erases its data](former-coordinator-keeps-secrets.md).

- Two coordinators failed, and the operator approved two spares without the store. The station reported a loss, so the operator repaired the
  former boards instead. When the spares were switched on later, both running coordinators erased the only two current stores.
- A station was restored from a backup that preceded an approval, and the loss was accepted. A card from before the restoration then told the
  current coordinator 1 that it was replaced. That erased one of the two copies of an acknowledged request.

**Cause.** A board erased its data on one reply of any coordinator of its station, also one that rested only on saved generations. And
every coordinator recorded any higher generation that a board reported, even if that board had never run as the coordinator. A foreign
store cannot do this: a board accepts only its station's CA, and saved generations of another station count as empty.

**Fix.** The reply only suspends the coordinator, until no server has repeated it for 15 s. The board erases once its coordinator has not run for
10 s and a server with the store says that the successor serves. The station has then shown that it does not need that disk. A coordinator
records only its own new generation. A board does not start its coordinator while another machine has the address, because the voters would
take its empty disk for that of the running one.

**Other options.** Ignoring the reply while another server calls the board current would let two replaced boards keep each other running.

**Cost.** A replaced board keeps its secrets, and is no spare, until its successor serves with version 0.4.0. A device on the same board restarts
when the coordinator stops or starts. An outdated card still suspends the coordinators that it takes for replaced, until it is removed. One
more field in the reply.

**Tests.** `tests/boards/test_stale_replacement.py`. `test_replaced_board_learns_of_its_replacement_without_a_store` expected the erasure
without a store, and now expects it only after the successor serves.
