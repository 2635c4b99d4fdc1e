# What a move costs

## The problem

On [30 machines at 24 x](thirty-machines-at-24-times.md), each wave of misplaced tiles added cores, and the second brought the first refusals. The nodes' figures of that run were read again:

| | before | six tiles have moved, and five are being copied | a minute later | three minutes later |
| --- | --- | --- | --- | --- |
| the nodes' cores | 54.9 | 62.1 | 58.6 | 58.4 |
| **the busiest node's** | 2.25 | 2.76 | 2.66 | 2.52 |
| searches of a tile, a second | 62,900 | 70,600 | 70,400 | 72,800 |
| queries that stayed on one node | 88% | 85% | 85% | 85% |

The windows were still filling, which is part of the rise. But the node that the move should have relieved was never better off. There were two causes.

- **The move itself.** For as long as the windows span the old tile and the new, each query searches both, and the new nodes must ask the old ones. The plan counted the old nodes as relieved at once.
- **Copies that followed it.** A moved tile's old part is closed and much searched, so the balancer took it for a hot tile that is cheap to move. It copied five within a minute, and four in another run. Half of the rise ended with those copies. Such a tile has left the windows ten minutes later anyway.

## The options

| option | verdict |
| --- | --- |
| No moves | Nodes that join would get no live tile |
| Move only with a larger gain than 1.3 times | By arithmetic a cluster whose searches cost as much as its rows would then stay uneven even after it has doubled |
| Leave out each move that has one busy new node | By arithmetic three moves in five have one when a cluster doubles, and those would never be made |
| Name only the nodes that hold both tiles, in `Gridfold-Homes` | That can be one node, which would then get three times a hot tile's queries |
| **Replace nodes one by one, where that pays** | Built. None of the others was |

A node takes the place of the tile's busiest only if it would then be less busy than that one is now, with the tile's searches counted twice. Below half of its room it takes any, so a quiet cluster moves as before.
The plan relieves the old node only of the tile's rows. And the balancer copies no tile for its heat while the windows are leaving it.

**What it gives up.** A move no longer pays once the two nodes are within about two tiles of each other. In `RetilerTest`, 30 nodes that are busy with searches are joined by 30 more. The new ones get over 40% of the replicas, but one old node keeps five where three would be even.

## What it gained

[On real machines](large-clusters-for-0.6.0.md) no tile was copied for its heat in four runs, where each of two before had four or five such copies in a minute. **The rest is not shown.** The hosts were far busier, and the old rule was not run beside the new.
Tiles still moved, in three to nine waves a run on 27 and 30 machines. At 12 and 16 x those cost no query. At 18 x two bursts of refusals came with them, while some machine was seconds behind. Whether the moves or the slow machines caused those is not known.

## Memory

From the sixteenth minute at 24 x, the pools were full and dropped slabs that series still read. I had meant to let the copies that are no keepers hold less. But [they already do](who-keeps-what-in-memory.md), in the order of their ranks.
Nineteen minutes of 24 x are 11 billion rows at 8 bytes, or 2.9 GB a node for each copy. A pool of 8.7 GB is just three copies on the mean node, and two fit on all but the fullest. Nodes dropped 3.8 groups of bins a second and loaded 0.1, so nothing thrashed.
Dropping sooner would only send the series elsewhere sooner. Nothing was changed.
