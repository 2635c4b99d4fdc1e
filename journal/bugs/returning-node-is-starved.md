# A restarted node never caught up on busy cores

**Found by** [a record of tags and backups](../a-record-of-tags-and-backups.md), as its find 5.

**How it showed.** Beside another cluster, a restarted node was 101 s behind after 150 s. The status warned of nothing.

**Cause.** [Catching up runs at nice 10](../catching-up-below-the-queries.md), where a thread gets a ninth of what another program's does. Until a replica is level, the live feed's cuts are part of that work.
So a node that had kept up before its restart could fall behind for good after it. Its replicas counted as healthy, and the cluster's merge lag leaves such a node out.

**Fix.** Catching up gives way only while it has applied two cuts for each that has come since it began. Otherwise its pulls and its applying go to the feed's pool.
The status names a node that is catching up and over 30 s behind. A time limit on giving way was the rival, which was not built: after a long absence, the peers would slice the whole gap at the feed's priority, at full speed.

In the simulation, one of three nodes of two cores was down for 5 s, at 200,000 rows a second. Before that, its merge lag was under 0.5 s in each case. These are single runs.

| other programs' busy threads on its machine | ready after, s: before | after |
| --- | --- | --- |
| none | 3 | 3 |
| 8 | 42 | 26 |
| 16 | not in 100; 43 s behind, and falling back | 26 |
| 32 | not run | 69 |

A real node of 2g shared two cores with eight busy loops, at 40,000 rows a second. In one run each, it was catching up for about 65 s before and 30 s after, and was at most 36 and 17 s behind. It was ready after 82 and 49 s.

**Cost.** The peers may slice up to twice the feed at the feed's priority. No format changes, and a peer of 0.5.0 honours the same flag.

**What is left.** On cores of its own, a node is no sooner ready: 18 to 26 s on four, at the full load. Its cores are full meanwhile, with compiling, loading and folding as well as catching up. So `slow-to-return` and `CollapsesTest.aRestartedNodeIsSoonReady` stay.
Copying an emptied node's files still has the low priority throughout, which was not tried on busy cores.

**Tests.** Both of `BusyCoresTest` fail without the fix.
