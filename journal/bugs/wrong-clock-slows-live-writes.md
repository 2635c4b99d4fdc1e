# A gateway whose clock was ahead took live writes for history

**Found by** reading.

**How it showed.** In the simulation, current readings that went through such a node had the urgency of history, and so gave way to queries and other writes.

**Cause.** `WriteGateway` read the node's own clock.

**Fix.** It reads `ClusterClock`. It costs nothing.

**Test.** `WrongClockTest.currentReadingsAreLiveAtAGatewayWhoseClockIsAhead`.
