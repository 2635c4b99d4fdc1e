# A node that returned with a full disk was ready, and kept the erased readings

**Found by** following a lead from an independent test of erasing.

**How it showed.** A node was given up during an erasure, and came back with its disk under the reserve. It was ready, and its segment had the id until there was room.

**Cause.** A late replica drops the matches from its answers, but only a checkpoint deletes their files, and a full disk puts that off. Readiness did not look.

**Fix.** A node is unready while a replica that it serves has no checkpoint past a drop that is done, and `/readyz` says why. It serves meanwhile.

Letting that checkpoint use the reserve was weighed. A live tile would save all its new rows with it, in the room that the ledger needs.

**Cost.** Such a node gets no clients from a load balancer until it has room.

**Test.** `ErasuresTest.aNodeThatReturnsWithAFullDiskIsUnreadyUntilItHasErased`.
