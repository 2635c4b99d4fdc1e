# A returning node deleted the last copy of a write

**Found by** an independent test of the operator's tools. A second showed it with no damaged file, as `sound-node-deletes-last-copy`.

**How it showed.** A write was only in one absent node's tile. That node was given up, and deleted the tile when it was started as the status asked.

**Cause.** A stalled copy is not reported as behind, so it counted as serving. The repair made two more such copies, and dropped the absent node.

**Fix.** `LastHeartbeats.verify`, which every drop goes through, asks that the staying copies have every write. The repair still copies what is left. Three other ways to lose that copy are closed too:

- An incoming replica that fails is kept while no running replica has everything.
- A planned layer does not take over while it lacks a missing chunk, since the old tiles would drop those rows.
- Damaged files of a tile that lacks readings are not overwritten by a copy that lacks them.

Not repairing such a tile at all would have been simpler, but leaves its older readings on one disk.

**Cost.** The drain of a dead node that holds such a tile waits until the node returns or the loss is accepted.

**Tests.** `LastCopyTest.aNodeThatWasGivenUpBringsBackAWriteThatOnlyItsTileHas` and `damagedFilesThatMayHaveTheWriteStayUntilItsLossIsAccepted` fail on 0.5.0. The first two items of the list come from reading, and have no test of their own.
