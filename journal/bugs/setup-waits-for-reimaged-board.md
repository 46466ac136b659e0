# A repeated `station setup` never finished after a planned board had got a new image

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The board had the same serial number and a new key. Each repetition listed it, and then timed out waiting for it.

**Cause.** The stored plan matched the named serial number, and kept the former key.

**Fix.** A repetition replaces a planned board that does not report by the only blank board with its serial number, in the next generation.
A coordinator's board must be named or have its former address, as in a first run.

**Cost.** Every repetition first listens for boards, which takes about 6 s.

**Test.** `SetupPlanTest.ReimagedBoardGetsTheNextGeneration`.
