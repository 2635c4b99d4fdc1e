# A node with a wrong clock answered for the wrong time

**Found by** a reading of the guarantees, and an independent test of the clients.

**How it showed.** Such a node stayed ready. It answered `now-10m` for another ten minutes, and took readings years ahead. If it was behind, it called current readings bad, which ended `import` and the Kafka ingest.

**Cause.** The front end read only the node's own clock.

**Fix.** `ledger.ClusterClock`. The members ask each other for the time once a second, and other nodes ask their parent. A node keeps the time on which most members agree as a distance from its monotonic clock,
and uses that whenever its own is over 2 s away, so even the first request after a jump is right. With no majority, as in a pair, it keeps the earlier time unless every member's clock speaks against it.

An independent test of this fix found that a starting node still went by its own clock until it had heard another. It now gives 503 until then.
Another found that a running node forgot the time when a restarted member had none to tell. It now keeps it.

| option | why not |
| --- | --- |
| make the node unready | a wrong clock would then be an outage of that machine, and direct clients would still be misled |
| the middle clock, whatever the others show | two clocks that are wrong in different ways would mislead the sound nodes |
| put the time in fresh-cut rounds | changes a message, so all nodes would have to stop for the upgrade |

**What no fix can reach.** Most members' clocks that are wrong alike look like clocks that have been set right. Two members that both restart with clocks that differ have nothing to choose by, and each goes by its own.

**Cost.** About two small messages a second for each node. Nodes of 0.4.0 do not answer them, so the fix holds once most members with right clocks are upgraded.

**Tests.** `WrongClockTest`. The two scripts that showed [a backup that could not be restored](restore-refuses-future.md) got their reading in through one node with a wrong clock, which now refuses it, so they can make no trial.
Both passed before this change, and the operator's passes after it with all clocks ahead. `WrongClockBackupIT` takes their place, on a lone node, whose clock nothing can correct.
An independent test also restored such a backup of a 0.4.0 cluster whole.
