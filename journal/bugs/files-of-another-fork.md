# Files of another fork in a stamped part (open for `intake`)

**Found by** reading, and then shown in the simulation.

**How it showed.** A sum of 5,005 where 10 was due.

**Cause.** A part with the stamp was trusted whole.

**Fix.** A tile is set aside if the ledger lacks the entry that its manifest names, whatever the stamp.

**What is left.** A file of the buffer. The ledger has no checksum of a chunk, and adding one changes the layout of `ChunkRef` on the wire. That is possible, and was not tried.

**Test.** `TwoForksTest.soIsAPartOfAFolder`, whose new case fails without the fix. `MixedForksTest.aBuffersFileOfAnotherForkIsInNoAnswer` is expected to fail.
