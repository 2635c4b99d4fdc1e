# A write through a large node ended the small replicas

**Found by** an independent test of the stated limits.

**How it showed.** Writes of 2.3 million rows through a `4g` node ended both `512m` replicas, and often again at every start.

**Cause.** Only the gateway's own memory bounded a write. A replica decoded and added a cut whole, and copied a chunk once more to write it to the buffer, to check it and to read it.

**Fix.** A cut of over a sixteenth of the share for unsealed rows goes in piece by piece (`Backlog.take`, `TileStore.addSome`), and counts with its last piece.
A checkpoint in between **spills**: it writes segments that no manifest names, so a crash leaves none of the cut, and the format is unchanged. Nothing is merged until the checkpoint after the cut, and the next cut waits for that one,
or a run of large cuts would make nothing durable. The buffer's records are written, checked and read in steps.

**Cost.** A large write is applied later, by up to a tick of 100 ms for each piece, and by one checkpoint if it spilled.

**Tests.** `LargeWritesTest`, `SpillTest`, `BacklogTest`.
