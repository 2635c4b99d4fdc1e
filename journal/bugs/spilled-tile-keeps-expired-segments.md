# A tile that had spilled kept its expired segments

**Found by** reading. It was shown on a store alone, not on a node.

**Cause.** Between a large cut's first spill and the next checkpoint, a store changed no manifest, since that would have named or deleted the spills. A full disk holds
that checkpoint back, so a retention could not make the room that it waited for.

**Fix.** The folder knows its spilled files, and keeps them through commits. Segments that lie wholly outside the tile's box go under a manifest that leaves the spills out.

**Test.** `SpillTest.expiredSegmentsGoMeanwhile`, with a restart before and after the cut's end.
