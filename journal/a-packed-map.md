# A packed map

## The problem

Thirty days of 100 times the load are 810,000 tiles on 2,000 nodes. A study of the ledger found that the map then takes 453 MB on every node, that a snapshot blocks the consensus loop for 0.8 s,
and that trims and repairs get a turn every 122 s. Reading the code found more: each routed batch allocated an array as long as the history, and each change of the map made every gateway go through all tiles.

## Figures

`MapBenchmark 810` builds such a map with the real classes, and three random nodes for each tile. Times are one thread's CPU in ms, on a machine with a load average near 60 on 32 cores.
"Before" is 12879983, and the last of three calls or more. "Now" is the range of three runs' medians.

| | before | now |
| --- | --- | --- |
| heap for one copy of the map | 479 to 495 MB | 36 MB |
| a snapshot | 205 MB | 30 MB |
| the leader's record of the replicas' sizes | 672 to 682 MB | 182 MB |
| taking a snapshot, on the consensus loop | 1,571 | 25 to 32 by packing alone; 0.3 with the encoding moved off it |
| restoring one | 2,883 | 46 to 50 |
| applying a switch of 1,000 tiles | 4.7 | 5.7 to 9.8 |
| indexing the layers after it | 269 | 1.2 to 1.4 |
| routing a batch of 100 rows | 1.8 | 0.03 to 0.08 |
| finding a small box's tiles: ten minutes; all time | 0.075; 41 | 0.007 to 0.010; 3.3 to 6.0 |
| planning a trim | 692 | 3.5 to 4.4 |
| planning replicas | 8,532 | 17 to 28 |
| the status | 3,892 | 33 to 43 |

## The form

A block has up to 255 tiles of one layer, in 28 bytes each, and a tile's last trimmed cut takes 8 more. Blocks are immutable, so a snapshot and each `Tiling` share them. The other options were reasoned, not built.

| option | why not |
| --- | --- |
| A closed layer in a file that is fetched when needed, as the study proposed | Every look-up could then wait or fail, and the files would need copies and repair of their own |
| Differences and variable-length numbers | About 18 bytes, but each look-up would decode a block, and finding a node's tiles would decode all |
| Shared objects for equal replica sets | As small while sets are few, but each repair makes new ones, and a snapshot would have to number them |
| One record for a whole layer | A repair changes one tile in each layer, and would copy them all |

## What a policy visits

An `Agenda` has the active tiles, 1,000 of those on leaving nodes, and the next 1,000 of a round. A pure list of changes was the first idea, but a tile can need a move when nothing of its own has changed,
as when a third zone appears. The round finds those, in four minutes at this size. It also means that a map of under 1,000 tiles is visited whole at each turn, as before.
A node's rows now come from its own reports, corrected for the active tiles, so an emptied node does not look light.

## Snapshots

MicroRaft wants its snapshot at once, so it gets the immutable state, unencoded. Another thread encodes it into the first frame of the next log, while the old log goes on taking entries.
The loop then adds the entries since, syncs and renames. If the next snapshot comes before that has ended, it is written on the loop, which bounds the log.

One hazard was found by reading: a member that sleeps before the file is in place would replay the older log, and be asked for a snapshot of a state that its machine has passed. So a waking member is given the newest snapshot first.
The simulation found another at once: a leader that sent its snapshot to a follower still took it for bytes.

## What is left

- **Three things pass 20 ms.** Planning replicas costs what 2,000 visited tiles and 2,000 nodes do, and it still runs on the main loop. The status scans six bytes of each tile three times. A restore is rare.
- **The leader does not fit a node of 512m,** since it knows each replica's size. Closed tiles' sizes in the map would take 6 MB, and spare a new leader their reports.
- The map is outside the memory account.
- These still make every tile: deleting a dataset, `status --may-stop`, leaving the ledger to two voters, and `Tiles.reconcile` after a snapshot or a change to a dataset.
