# A deletion got 428 for an admin cut that the cluster had given

**Found by** an independent record of clients' requests under faults.

**How it showed.** With the leader 20 ms away, 39 of 40 deletions that sent its header to another node got 428.

**Cause.** The header named a command's cut before a majority knew it. Another node's fresh round could end one cut lower, and took the header for one of a lost history. Writes to a deleted dataset made the same comparison.

**Fix.** The header has only confirmed cuts. A node that sees a command starts a round at once, and a command's 409 waits for it, so that its header is good for the next try. Connections are still dated by the last command that the node knows.

Asking the leader before a refusal lost by reading: rounds need no leader, and the writes would have needed the same step.

**Cost.** One round on each node for each admin command.

**Tests.** `AdminCommandsTest.anAdminCutThatAFarLeaderHasJustGivenCountsAtAnyNode`.
