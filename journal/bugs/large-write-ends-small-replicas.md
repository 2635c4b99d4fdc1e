# A write through a large node ended the small replicas

**Found by** an independent test of the stated limits.

**How it showed.** Writes of 2.3 million rows through a `4g` node ended both `512m` replicas, and often again at every start.

**Cause.** Only the gateway's own memory bounded a write. A replica decoded and added a cut whole, and copied a chunk once more to write it to the buffer, to check it and to read it.

**Fix.** A cut of over a sixteenth of the share for unsealed rows goes in piece by piece (`Backlog.take`, `TileStore.addSome`), and counts with its last piece.
A checkpoint in between **spills**: it writes segments that no manifest names, so a crash leaves none of the cut, and the format is unchanged. Nothing is merged until the checkpoint after the cut, and the next cut waits for that one,
or a run of large cuts would make nothing durable. The buffer's records are written, checked and read in steps.

A chunk still reaches a node as one message, and several such at once could fill a small heap. So before a write of over 4 MiB a gateway asks the nodes for their limits (`WriteLimits`), at most every 5 s,
and refuses one that the smallest cannot hold with 413. Keeping the limits in the ledger would have changed its format. A node that has never answered, since it is down or runs 0.4.0, sets no limit.

**Checked.** Folders on which 0.4.0's two small nodes had exited at every start came up at `512m`, with every row. So did three `4g` nodes that were killed after six writes of 2.1 million rows, and restarted at `512m`.

**Cost.** A write of over 4 MiB may wait half a second for a silent node. A large write is applied later, by up to a tick of 100 ms for each piece, and by one checkpoint if it spilled.

**Tests.** `LargeWritesTest`, `SpillTest`, `BacklogTest`.

An independent test found that a small node still set the limit after it had been drained and stopped. One that has left, or is given up, no longer does.

A review found that a small node which was down, and had never answered a gateway, set no limit there. The memory that it registered with now does, which the ledger has had since 0.5.0.
The test is `LargeWritesTest.aSmallNodeSetsTheLimitEvenIfItWentDownBeforeItWasAsked`.
