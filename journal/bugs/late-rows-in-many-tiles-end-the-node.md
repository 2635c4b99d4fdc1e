# One late row for each of many tiles ended every replica

**Found by** a review of the design.

**How it showed.** After a bulk load of 180 tiles, one acknowledged write with a row for each ran all three `3g` nodes out of heap.

**Cause.** A tile remembered the size of its last checkpoint for ever, and gave its next row a tail of that capacity: 15 MB. Only the slice's 40 bytes were charged until the next tick.
A tail that got only repeats was in no version, so it was never charged at all.

**Fix.** A new tail's room follows from the rows that the tile has in memory now. A busy tile still has its last checkpoint's there, and starts large; a quiet one sets nothing aside.
`TileStore.spareBytes` says what an add will set aside, and `Checkpointer` charges that before the add starts. Repeats alone make no tail.

**Cost.** A tile whose checkpoint ends before its next rows come grows its first tail by doubling.

**Test.** `TailMemoryTest`.
