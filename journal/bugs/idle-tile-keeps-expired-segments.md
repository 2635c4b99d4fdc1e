# After a full disk, an idle tile kept its expired segments

**Found by** a review of the design. It was shown on a store alone, not on a node.

**Cause.** A full disk stops a tile's merges until its next checkpoint, and that also stopped it from dropping segments that a retention had passed. An idle tile has no next checkpoint.

**Fix.** Segments that lie wholly outside the tile's box are dropped at each move of the horizon, stalled or not, since that writes only a manifest. If it succeeds, merges go on too.

**Test.** `DurabilityTest.anIdleTileDropsExpiredSegmentsThoughItsDiskWasOnceFull`.
