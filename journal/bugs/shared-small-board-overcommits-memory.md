# Two nodes on a small board planned more memory than it has

- **Found by.** A reviewer of the manual (a model). The guide told the operator to work around it.
- **How it showed.** On a board with both roles and a `MemTotal` of 3.7 GB, the two budgets added up to 3.82 GB, so full caches would have exhausted the memory. This was computed from the budgets; no board was filled.
- **Cause.** Each node lowered its budget as if it had the board to itself.
- **Fix.** The board agent and `codedlm-install-node` install each role in a directory of that name. A node that finds both directories takes only its part, 45% or 55%, of a board that is smaller than the default.
- **Rejected.** A new key in the node's configuration would make a node of 0.5.0 refuse its files during an upgrade. Reading the other node's budget fails on a manual host, where each role has its own user.
- **Cost.** An uneven division by `memory_bytes` is kept only on a board that has the default's memory. On a manual host, the first node lowers its budget at its next start.
- **Test.** `BoardFitTest.BothRolesFitASmallBoardTogether`.
