# A deletion got 428 for an admin cut that the cluster had given

**Found by** an independent record of clients' requests under faults.

**How it showed.** With the leader 20 ms away, 39 of 40 deletions that sent its header to another node got 428.

**Cause.** The header named a command's cut before a majority knew it. Another node's fresh round could end one cut lower, and took the header for one of a lost history. Writes to a deleted dataset made the same comparison.

**Fix.** A node that is named a later cut than it has waits for that, for up to a second, before it refuses. A first fix gave only confirmed cuts, and [cost a round on every node](../an-extra-round-moved-every-seed.md).

**Cost.** A cut from a lost history gets its 428 a second later.

**Tests.** `AdminCommandsTest.anAdminCutThatAFarLeaderHasJustGivenCountsAtAnyNode`.
