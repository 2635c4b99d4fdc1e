# Copies were sent to nodes that could not take them, and waited for without end

**Found by** reading, during an independent test of disks. Each case was then shown in the simulation.

| how it showed | cause | fix |
| --- | --- | --- |
| A tile stayed on two copies, though a spare node had room. The balancer filled a small disk | A candidate only had to be not yet full | `Placement.hasRoomFor` counts the tile and those on their way. A repair must leave the reserve, and any other move twice that |
| The same, when the chosen node got no bytes | Nothing else happens to a tile while it has an incoming replica, and that had no deadline | After five times `give-up` another node tries beside it, if there is one. The first to be through stays |
| A replica that had lost its files, and had no room for them, stayed in the map | Only written tiles were moved, and only off full disks | Such a replica is replaced, if the tile then spans as many machines |

**What failed.** Counting such a replica as one that is leaving. The tile then waited for it as for a reboot, and on three machines it got a third copy on one of the two that it had.
And dropping a late replica at its deadline, which threw away a slow but sound copy in `ClosedTilesTest`.

**Cost.** A sound copy that takes over five minutes is made on a second node too, and after ten on a third.

**Tests.** `LittleRoomTest`.
