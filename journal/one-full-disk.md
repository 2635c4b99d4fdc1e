# One full disk

## The problem

We believed that one full disk stopped all writes only among three or four nodes. It did so at any
size, because nothing moved a live tile off it. The refusal lifted whenever the tile had been trimmed,
and came back with the next write, so the node used up its reserve and then held the buffer for good.

In the simulation, with 50 writes a second into one tile, and one of its disks just into its reserve:

| nodes | acknowledged a second, before | with the tile moved |
| --- | --- | --- |
| 3 | none after 2 s | the same |
| 4, 5, 9 | mostly 15 to 20, and none after about 22 s | 50 |

## Options

**Go on with two copies.** Two disks acknowledge a write, so no promise forbids it. But by our reading
(not run) the full node would use up its reserve and drop out of the ledger. Its unsealed rows would
fill its memory, which slows all writers. Once the buffer was trimmed past it, it would delete its
tile, copy it, fail, and repeat. Each of those needs a rule of its own. The gain is small, too: three
machines hold the same bytes, so they usually fill together. On three machines writes still get 429.

**Move what is being written.** Chosen, in `control.FullDisks` (00ccec4). It is the usual hand-over,
planned in the same entry as the refusal would be, and the tile never has fewer than three replicas.
A target must keep twice its reserve after the copy, or disks that fill together would pass a tile
around. A tile with two full replicas still brings 429s until one has moved.

With four real nodes, `chaos --nodes 4 --disk-size 1g --faults brimming-disk --seconds 60` (seed
969365941) filled each disk to its last byte in turn. All 3,527 write attempts were served, the
slowest in 2.5 s, on four cores that the nodes and the load shared.

## Two copies after all

Three machines now go on with two. One rule did for all the troubles foreseen above: a node that is down to its reserve
stores no chunk, checkpoint or copy (`intake.DiskReserve`). With [credits](credits.md) its full memory slows nobody. In
the simulation all 1,200 writes of a minute are acknowledged, the reserve stays, and the third copy is back within 5 s of
making room. `chaos --disk-size 1g --faults brimming-disk,full-disks,kill,pause --seed 11` kept every promise on three nodes.
