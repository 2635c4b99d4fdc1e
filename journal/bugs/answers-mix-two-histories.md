# Answers mixed two histories

**Found by** reading, and now shown in the simulation.

**How it showed.** Two members rebooted on old disks while the third was cut off, and the three went on. A fourth node still followed the lost fork, and reached only that third member. A query there read the fourth's tile: a sum of 5,005 where 5 was due.
One differing voter does not stop a node, so this was not only for a moment.

**Cause.** A node takes data from any process that its map has registered, and a registration from before the parting is in both forks.

**Fix.** A leader that goes on without most members' vouchers lists the nodes that have not answered it (`Unheard`), no later than in the entry that registers the first start. No node takes results, slices, chunks, reports or heartbeats from those.
A node leaves the list when it registers anew, or tells the leader that it has ended a round on a chain that does not part from the leader's. A ledger of five now holds that inquiry even with no node outside it, since its roll call can do without one member.

**What lost,** by reading: a chain in every message would change a dozen layouts. A handshake between each two nodes after a member's restart would hold up data in every rolling restart.

**Cost.** A stored field at level 2. A sound node that was away amid such a reboot is ignored for some tenths of a second more.

**Tests.** `MixedForksTest.aGatewayReadsNoReplicaThatOutlivedAnotherFork` fails without the fix. `butOneThatWasOnlyAwayServesAgain` is its control.
