# Tiles follow the load

## The problem

Tiles were [redrawn a whole layer at a time](tiles-in-layers.md), and counted by the rows that gateways were offered. Five failures came of that. All but the first were on real machines.

| seen | cause |
| --- | --- |
| Forty simulated small nodes collapsed ten seconds after a new layer, on half of all seeds | The closed tiles still held the window, but counted as cold. They were moved by size to spares that had never searched |
| 1,000 small nodes kept 12 tiles on 36 of them while a feed of 6 x collapsed | Retries made the sample useless, so small nodes waited two minutes before they believed it. A tile was 40,000 rows a second on any node |
| Three nodes at 4 x collapsed for a minute when their layer was full, after 790 s | Twelve new fronts stood beside twelve old ones, and overflowed the heap of the hot index. 15% of the rows became side rows |
| After that, a query searched 3 tiles in place of 1.4 | Ranks follow a tile's id, so a successor had another keeper than the tile that it followed |
| An empty cluster under its full feed collapsed, on 3 nodes and on 30 | It began with 1 tile, or 12, and the swamped tiles had to hand their rows over |

## The limits

One thread adds a tile's rows and another folds them, at about 150 and 300 ns a row. So a tile could take 3 million rows a second, and is allowed a tenth of that.
A node keeps the recent rows of about 100 a second in each MiB, which is 51,000 on a node of 512m. The twelve tiles above had four times that.
Every further tile in a query's window costs it a share, and a message if its nodes differ. So the cheapest change is none, and the next cheapest keeps the nodes.

## The design

| question | answer | what it replaced |
| --- | --- | --- |
| How much load is there? | The tiles' new rows, as their stores count them. The sample says only where they lie. Search time can double the count | the offered rows, and tiles that had to be "earned" |
| When is a tile divided? | At 1.9 times its share, if it is too much for one of its nodes, or if most rows go to such tiles | four verdicts on a layer, and more patience on small nodes |
| When are tiles joined? | A subtree of the k-d tree with 1.4 shares at most, once the layer has been far too fine for a minute | drawing the layer anew |
| How fast? | A tenth of the tiles every 2 s, or every 10 s if they only change nodes. Twelve tiles become about 60 in four steps, whether or not the nodes keep up | every tile at once, 10 s apart |
| Where do pieces go? | They take turns to keep their tile's nodes, while those stay near the median load. The rest go to the idlest | two replicas on "warm" nodes, for many small nodes only |
| What of a full tile? | It goes on with the same place, nodes and ranks. A node has one such tile in a wave, and waves are 30 s apart. Large nodes' tiles hold 512 million rows, not 128 | the whole layer at once |
| What is copied for balance? | By size, nothing that is searched and under an hour old. By heat, only from a node that uses half of its room | anything under 0.05 cores; any node with twice another's heat |
| How does a dataset begin? | On large nodes, a live first write of 900 rows or more gets as many tiles as the cores can use, less those that other datasets use | 1 tile, or 12 from six nodes up |

The first entry on layers feared that joining would be a second mechanism, with races of its own. It is not. A join is one planned tile over a subtree, from a time at which every tile of the layer has begun.
So the tiles of any one time stay the leaves of a k-d tree, which `RetilerTest` checks under a wandering crowd.

**Ranks** now follow the order in which the map lists the replicas, turned by the tile's id as before. The leader lists a successor's so that the result is the same. Two other ways were not built.
Skipping ids until they match would split the map's blocks. A hash of the box would give one of three nodes half of twelve keepers. Keepers are even by count, and not by heat.

**Routing** took one pass over the rows for each layer, and the open tiles are now of up to a dozen layers. So they get one tree together. While a planned tile overlaps them, the layers' own trees serve.

## What each change gains

`sim --drill load --trials new-tiles-on-small-nodes/triggered --seeds 1..20`:

| build | seeds that hold | query p99: median, worst |
| --- | --- | --- |
| before | 4 of the first 10 | |
| no move by size of a searched tile | 15 of 20 | 27, 1,036 |
| and tiles that are divided singly, and go on in waves | 2 of 20 | 1,169, 1,671 |
| and no closed tile is halved for its late rows | 3 of 6 | 883, 1,283 |
| and a lone tile is left at once | 2 of 4 | 826, 1,063 |
| and no move by heat off a node that uses under half of its room | **20 of 20** | 25, 30 |

The last failures came seconds after moves by heat, from nodes that had room to spare. Other work landed between these rows.

`sim --drill machines --trials growing-feed --nodes 16 --scale 1` has 64 small nodes, and a feed that goes from 400,000 rows a second to 1.6 million. Each line is one run.

| build | tiles divided | shares for a query | query p99 | busiest machine's cores |
| --- | --- | --- | --- | --- |
| before | none | 1.2 | 25 | 2.0 |
| dividing by stored rows | 14, in 8 steps | 2.6 | 23 | 1.8 |

**So the simulation shows only that dividing onto cold nodes does no harm.** It has no heap, and twelve tiles of 133,000 rows a second hold there. Whether it ends the collapse of 1,000 nodes is a question for real machines.

On three real machines at 4 x, a wave of full tiles passed at a p99 of 30 to 55 ms, in one run. On 30, an empty cluster took 9.9 million rows a second in its first minute at 24 x, where it had taken 4.5.
It still lost its feed later, to resent writes. That build also had the new throttle. **A first layer on three nodes was not timed by itself.**

## What failed

- **Leaving the lone first tile behind.** Moving its rows makes them side rows, so new tiles were made to begin ahead of the feed. On three cold nodes at 3 x, 18, 30 and 18% of the queries were then good in seconds 15 to 45, against 85, 74 and 40%.
  Both builds collapsed. The likely cause is that the refused writes came again with old times, into the one tile that every query searches. A small layer therefore still hands over all its rows.
- **Measuring the first feed.** Gateways held the first writes for 100 ms, and asked for tiles by their rate. That put a new feed 86,600 rows behind, where a test allows 12,800. And a gateway cannot know how many others get as much.
  From six nodes up they still gather for 100 ms, but only for more points to draw from. Commit f4070816 has it.
- **A tile's rate from its size.** Under a retention, rows go as fast as they come, so a busy layer would have seemed idle and been joined. That was found by reading. Stores now report the rows that they have added.
- **Pieces on the idlest nodes.** At 12 x on 18 simulated machines a query then sent 1.72 reads, against 1.31 after a whole redraw, and its p99 was 107 against 50. Pieces now keep their nodes, and a first layer seldom needs dividing: 1.04 reads, and a p99 of 28.
- **Keeping them up to the mean load.** On 48 nodes the voters' fixed heat made the mean, so a swamped tile's three nodes kept most of its pieces, and the feed never caught up. The median does not have that fault.
- **Believing the sample at once** for a tile that is too much for its node. In an overload all are, and noise then divided some. The tile's own count must now agree.
- **Judging every written tile for fullness.** A closed tile is still full, and one row in a hundred is late. So it was halved at the median of those rows, and handed over half a minute of its feed. Real machines showed it too, at every second or third wave.
- **Waiting for a lone tile's stored rate.** That took a second longer, in which a bulk load put most of the window into it. A lone tile is believed for up to twelve tiles' worth of what it is offered.
- **Placing a misplaced layer anew all at once.** On 30 machines at 19 x that raised the cores from 40 to 52, and the p99 from 130 to 230 ms. A tenth now goes every 10 s, which only `RetilerTest` has run.
- **A new tile had no heat** until its rows came, so the next step gave its nodes another. It now counts as a usual tile.

## The crowd

`sim --drill machines --trials crowd --nodes 18 --scale 12` has two million cars and 12,000 queries a second in one district, with 20 s of history. Each line is one run.

| build | before it: reads for a query, p99 | queries that failed in its first 8 s | seconds 16 to 20: p99 of queries, of acknowledgements |
| --- | --- | --- | --- |
| whole layers | 1.31, 50 | 99,166, and writes stopped | |
| single tiles, with pieces on the idlest nodes | 1.72, 107 | 71,895, and writes stopped | 3,815, 13,002 |
| 36 first tiles; pieces keep their nodes; a tile past its node's room is divided at once | 1.04, 28 | **none,** nor later | 98, 246 |

The three changes of the last line were not run apart. The first probably gains most: the window holds one layer, which leaves the main loops room for the crowd's reads.
**Real machines may still refuse.** The crowd's old tile has only its three replicas until readers have copied it, and ten minutes of it are 30 times what this run copies. Larger tiles make that copy up to four times as long again.

## Open

`CollapsesTest`'s control of four times the load fails on three of five seeds. Its bulk load ends while the first hand-over is still 4 s behind, since planned tiles do not pace a feed. Before the new throttle, the same tiling held on four of four.

## Planning on the loop that cuts

`MapBenchmark 30` has 2,000 nodes and 1,000 open tiles. On a busy machine, planning the replicas takes 11 ms, the streams 3 to 7 and a trim 3 to 5, each every 300 ms. The profile is flat.
So one cut in four is up to 11 ms late, where cuts are 40 ms apart. Planning on another thread would need a copy of the heartbeats, and was not built. A look at the tiles now shares one placement among all datasets.

## Questions for real machines

[Thirty machines at 24 times the load](thirty-machines-at-24-times.md) has the answers.

| question | `gridfold bench --preload 0 --retention 21m` with |
| --- | --- |
| Do 1,000 small nodes take a feed of 6 x, once it has 60 tiles? Do a few cold nodes at a time go unnoticed? | `--scale 3 --warm-up 100s --duration 130s --feed 2400000 --queries 6000 --timeline 5s` |
| Does an empty cluster take its whole load at once? | `--scale 24 --warm-up 0 --duration 60s --timeline 5s` on 30 |
| How soon do the readers of the crowd's old tile serve, and what is refused until then? | `--scale 12 --warm-up 11m --drill crowd --drill-time 3m --timeline 5s` on 18 |
