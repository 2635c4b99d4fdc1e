# With one node dead, a query that met a new tile waited for that node

**Found by** an independent check of clients' requests under faults.

**How it showed.** One query in 200 to 7,000 hung for 3.5 s and got 503, while those sent just after it were answered.

**Cause.** Both live replicas said that they lacked the tile, which they were opening. `Scatter` never asked such a replica again, and so only reminded the dead one.
Two replicas that were full for an instant had the same effect, with a 429.

**Fix.** Once every replica that has not turned a share away is out of reach, the others are asked again, at growing gaps. Full ones are asked within the retry budget.
If the rest are down in the map and the full ones refuse twice, the query gets its 429 at once. Exports and hand-overs open through the same code.

Starting again at a newer cut would have been shorter. But a replica may only seem silent, and that would throw away its work and that of every other share.

That test later failed with another gateway: a read of 100 shares spent half of the retry budget on asking the node that was down, and had none left to go back. Asking such a node is now free.

**Cost.** A few more small messages while a tile has no replica that can answer.

**Test.** `DeadReplicaTest`.
