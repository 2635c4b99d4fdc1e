# Watches with polygons in their URLs ended a node

**Found by** an independent test of the limits.

**How it showed.** A thousand watches, each with 2,000 corners across the antimeridian, ran a `512m` node out of heap.

**Cause.** Only a body's regions were leased. And a replica's account of regions missed that a ring is prepared once for each turn of the world.

**Fix.** `Stroke.heapBytes` is the one measure. Aggregates, watches and exports lease a URL's region by it, unless that is under 16 KiB.

An independent test of this fix found that idle watches could then keep the whole budget, so that writes got 429 for good. Together they may now have half.

**Cost.** A `512m` node takes about 650 watches of 400 corners, where it took all 1,450 unaccounted.

**Tests.** `RequestMemoryTest`: `aPolygonInAUrlIsLeasedForEachTurnOfTheWorld` and `watchesLeaveHalfOfTheMemoryToWrites`.
