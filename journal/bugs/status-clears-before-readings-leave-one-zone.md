# The status cleared while readings were on one zone's disks alone

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster in one zone, or on one machine, got nodes in two more. The status had no warning. The first zone was then lost and the other two nodes restarted, and all 2,000 readings were gone.

**Cause.** Until a checkpoint, a tile's new replicas have the newest rows only in memory. The durable copies were in closed streams on the first three nodes. `Prefixes` added to a closed stream only if it had under three replicas, and the status looked only at open ones.

**Fix.** A closed stream gets another replica whenever that spreads it over more machines or zones. The status counts every stream, and counts an added replica only once a heartbeat from the cut that added it says that the node is whole.
That word had a hole of its own: it was up to 200 ms older than the heartbeat's cut. A node is now not whole while it has a closed stream that it has not checked.

Counting the map's replicas alone would have cleared the warning as soon as the copy was ordered. The test's second case, in which fetches are lost, shows that.

**Cost.** After a growth, the untrimmed buffer is copied up to twice more.

**Tests.** `ClosedStreamsTest`.
