# During a drain or a repair, a dataset with a new tile could not be queried

**Found by** an independent check of clients' requests under faults.

**How it showed.** For 20 s, every query that met a new tile got 503, on every node.

**Cause.** `Acquirer` counted the making of an empty store among the copies of whole tiles, of which two or four run at once. In a drain all three replicas had theirs in use.
A serving replica that had been damaged or left behind waited in the same way.

**Fix.** Empty stores, serving replicas, incoming replicas and hand-overs are each counted apart.

**Cost.** A node that repairs its own replicas during a drain may run eight copies instead of four. They share one pace.

**Test.** `NewTilesTest`. It covers the empty store; the serving replica's turn has no test of its own.
