# With zones, two full disks stopped all writes

**Found by** an independent test of the ledger.

**How it showed.** In zones of one, two and two machines, 99% of writes got 429 and nothing moved.

**Cause.** `FullDisks` tried only a tile's first full replica, and would not leave it if its zone went with it.

**Fix.** It adds nodes with room until three have the tile, and then drops any full one. Only machines count against that, in `Replicas.dropWorst` too. A node with little room is taken if no other has more.

**Cost.** Until the zone has room again, the tile is in two zones or one, and the status says so.

**Tests.** `TwoFullDisksTest.aFullNodeIsNotKeptForItsZone` fails on 0.5.0 in all four layouts.
