# Accepting a tile's loss dropped writes that running nodes had

**Found by** an independent test of the operator's tools.

**How it showed.** 5,000 rows were acknowledged after the tile's last copy had gone. After `accept-loss` the dataset was empty.

**Cause.** The tile was replaced by a new one, which no earlier chunk touches.

**Fix.** A tile with writes in the buffer keeps its id, and begins again empty, one cut before its birth. The acceptance covers every cut since, so any old copy that returns is dropped. It keeps its replicas, which the repair then replaces. Placing it anew in the same entry broke the simulation's `DROPS_LEAVE_THREE_COPIES`.

**Cost.** It needs feature level 2. Amid the upgrade from 0.5.0 the tile is still replaced, and the loss is named as all its readings.

**Tests.** `LastCopyTest.aWholeTilesLossSparesTheWritesInTheBuffer` counted 0 of 50 before.
