# A slow machine with two of a tile's four replicas stopped all writes

**Found by** an independent test of disks, with delayed syncs on a machine that ran two nodes.

**How it showed.** A hot tile had been given a reader, which on three machines must share one. When that machine's disk hung, no write was acknowledged from about 25 s on.

**Cause.** `TileProgress` gave credit back once a majority of the replicas had applied a cut, counted by nodes: three of four. `FullDisks` and `LayerSwitch` counted in the same way.

**Fix.** All three ask `ClusterMap.isMajority`, for which a replica on most of the tile's machines is also enough. No copy of a reading rests on that count: the trimmer still needs files on two machines.

**Cost.** Two replicas on one machine may now both be left behind, as one could be before.

**Test.** `SharedMachineTest`, with a slow machine and with a full disk.
