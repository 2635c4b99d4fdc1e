# One body of regions ended a small node

**Found by** a reading of the design, and independent tests of the limits and of queries.

**How it showed.** Deeply nested coordinates or collections, or millions of property names, ran a `512m` node out of heap.

**Cause.** Only corners and strokes were leased, not the objects around them. The depth of coordinates was checked after they were built. And to find repeated names, Jackson kept every name of an open object.

**Fix.** Coordinates are refused at their fifth bracket. Nested geometries, lists and texts are leased. Only the members that the reader uses are checked for repeats, and a text that is used may be 1 MiB.

**Tests.** `RequestMemoryTest`: `coordinatesAreRefusedAtTheFirstBracketTooMany`, `eachGeometryOfACollectionIsLeased` and `onlyTheMembersThatMatterAreCheckedForRepeats`.
