# A refused query of tangled regions went on for minutes

**Found by** two independent tests, of limits with lines and of queries with polygons.

**How it showed.** Four lines or rings of 120,000 corners in no order got 429 after 3.5 s. Their searches then held every thread for large reads for one to three minutes,
so grids, exports and backups were refused.

**Cause.** A search looks at its deadline in `Turn.giveWay`, once for thousands of rows. Where a tree of bounds cannot prune, each row visits every edge, and nothing in `region` gave way.
An export's page had no end at all.

**Fix.** `region` gives way before each exact test of a row, before each piece of a union, and every few hundred edges or few dozen legs of a walk. `env` uses no other package, so it now comes first.
The same looks move a query that only seemed small off its HTTP loop. A page is broken off when its scan ends: by the export's close or failure, its lease, or shedding.

**Cost.** About 30 ns a look, by the figure in `Turn`. Rings under 512 edges pay only for their doubtful rows.

**Test.** `TangledRegionsTest` and `AbandonedScanTest`.
