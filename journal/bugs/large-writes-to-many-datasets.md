# The largest writes, to many datasets, ended a node

**Found by** an independent test of the stated limits.

**How it showed.** Eight clients sent the largest legal writes to 40 datasets, and a `512m` or `1g` node ran out of heap within a minute. To one dataset they did no harm.

**Cause.** An empty queue had room for a write of any size, and each flow has a queue at the gateway and at each writer. Each tile also pulled its first cut, whatever the others held.

**Fix.** The flows of a gateway have one sum, and so have those of a node's writers: one outsize write among them, and a quarter kept for small ones. `Puller` pulls within one sum for all tiles,
oldest first, and past it only what none of them can go on without.

An independent test of this fix found that loads of history could then fill the sum, and get a live feed's writes of 10,000 rows refused as large. Live writes of up to a sixteenth of the sum may now use the last quarter too.

**Cost.** More of such a flood gets 429 or 503.

**Tests.** `AdmittedWritesTest.datasetsShareOneOutsizeWriteAndLeaveRoomForSmallOnes`, `LargeWritesTest.aNodeThatCannotApplyStopsPullingHoweverManyTilesItHas`.
