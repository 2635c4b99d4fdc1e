# Region queries whose clients left leaked memory

**Found by** a reading of the design, and an independent test of the limits.

**How it showed.** After some dozens of clients had given up on large GeoJSON bodies, a ready node refused every write with 429, for good.

**Cause.** Cancelling a future does not stop its task. The lease was given back at once, while the parser went on growing it on another thread.

**Fix.** A lease closes when its request ends, and then refuses to grow, which stops the parser. Work on a pool cannot be cancelled, so its memory is given back only when it has stopped. Work that has not begun is passed over.

**Test.** `RequestMemoryTest.aClientThatLeavesWhileItsRegionsAreReadLeavesNothingLeased`.
