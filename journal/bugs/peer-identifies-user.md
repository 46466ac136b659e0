# A peer station could tell which user had sent a delegated prompt

**Found by** an independent tester of the clients (a model).

**Symptom.** Each job carried the SHA-256 of its user's name. Every station of a cooperative has all members' names, so hashing them identified
the sender.

**Cause.** The cache scope, which lets a host reuse one user's prefixes, was an unkeyed digest.

**Fix.** It is an HMAC-SHA-256 of the peer's name and the scope, under the home station's secret. Each pair of stations thus has its own
pseudonyms. A peer can still tell that two prompts from one station have the same user, which prefix reuse needs.

**Cost.** After the upgrade, a peer computes each user's cached prefixes once more.

**Tests.** `FleetGeneratorTest.CacheScopeOfAJobDependsOnTheStationSecretAndOnThePeer`.
