# A drain waited for ever if the rest of its zone was full

**Found by** an independent test of the operator's tools.

**How it showed.** Both disks of one zone filled, among five nodes in three zones. The status advised a drain, which had not ended after 70 s in two runs of two, with 1,000 readings to move. No warning said why.

**Cause.** A draining node kept its copy until the others spanned as many zones as the staying nodes do, and a full node counted for its zone.

**Fix.** `MovePlan.couldSpreadFurther` counts a node for its zone only if it holds the tile or has room for it, which is also how a copy's target is chosen. Leaving out only full nodes would have missed one that is just above its reserve.
A node that is down is still waited for. So is a full one on the only third machine, since a drain must not leave two copies on one machine.

**Cost.** Until that zone has room, the tile lacks it, as written tiles already did. The status says so.

**Tests.** `TwoFullDisksTest.aDrainEndsThoughTheRestOfItsZoneHasNoRoom` failed before, both with a full disk and with a nearly full one. The script is `drain-waits-for-a-full-zone-mate`.
