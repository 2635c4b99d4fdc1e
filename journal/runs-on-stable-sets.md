# Runs of tiles on stable sets of nodes

## The problem

On 30 machines at 10 x, [a crowd](more-machines.md#the-crowd) had 10 to 18% of the queries refused. Each had eight shares on six nodes, and its messages took 3 ms of CPU.
Every tile went to the idlest nodes. So a box met about one node for each tile, and as many again for each layer in its window.

A review of the design proposed stable sets of three nodes, each with one run of neighbouring tiles, and a whole new layer for a crowd. It reckoned that a crowd on four or five sets would meet 2.4 to 3 of them,
and that the rules for dividing, pairing and balancing could go, with 600 lines. **The runs won. The whole new layer lost, so dividing stays, and the code grew.**

## How it was judged

`sim --drill machines` runs the real protocols [on limited cores](cores-in-the-simulation.md), with every query of the load. A second of the crowd takes 10 s to simulate, so each run has 20 s of history and 8 to 30 s of trouble.
The window holds two layers, the first of 12 tiles and its successor. Queries go to the nodes in turn, as behind a plain balancer. Times are in ms, and every line is one run.

**The model had a fault.** It shrinks `tile-rows-per-second` 500 times, and the threshold for readers shrank with that. The first runs made up to 537 copies, and the first guess was that the hand-over was at fault. The threshold now allows for `rowWeight`.

## The crowd, on 30 machines at 10 x

These are seconds 8 to 16 of the crowd, with seed 1. The builds differ by up to 20 minutes of other work.

| design | reads for a query | cores: all, busiest | query p99 | acknowledgement p99 | failed: queries, attempts to write |
| --- | --- | --- | --- | --- | --- |
| scattered, in pairs | 5.2 | 57, 2.3 | 2,633 | 4,507 | 4,329, 18,029 |
| runs; the whole layer drawn anew | about 5 | busiest 3.5 | stopped at 14 s | | by then 21,062, over 28,000 |
| runs; hot tiles divided into about 20 pieces, round all nodes | 4.4 | 59, 2.7 | 119 | 347 | none |
| the same with a third as many pieces | 3.3 | 50, 2.3 | 82 | 229 | none |
| pieces of 160,000 rows a second, with the laps turned (see below) | 3.0 | 51, 2.4 | 83 | 242 | none |

In those, heat also counted a fixed 0.2 ms for each read. That brought 17 copies in place of 7, and a cooler busiest node, but no better latency. It is a guess, and was left out.
The last comparison has one build, ccf76d88, with and without `experiments/placement/scattered.patch`. Both have the new copy and heat in CPU time.

| seeds 1 and 2 | scattered | runs |
| --- | --- | --- |
| before the crowd: reads for a query | 2.34, 2.26 | 1.56, 1.55 |
| before the crowd: cores | 36.3, 36.0 | 34.8, 33.0 |
| seconds 8 to 16: reads for a query | 5.4, 5.5 | 3.3, 3.4 |
| queries that failed in them | 7,872, 12,127 | none, nor in any other second |
| query p99 | 4,056, 3,500 | 58, 29 |
| seconds 16 to 20: query p99 | 3,439, 3,427 | 25, 67 |
| acknowledgement p99 | none was acknowledged | 93, 187 |

So nothing is refused, but the 50 ms of a held load are met only some of the time.

**Each collapse came with cores to spare.** The busiest machine used 2.3 of its four. All of a node's reads and replies pass its main loop, at about 0.13 ms for each in the model, and so do its answers to writers.
The counts of messages fit a full main loop: asks for credit, probes and cancelled reads multiply, and then writes stop. The loop's own time was not recorded.

**Why the whole new layer lost.** The review's arithmetic left out two things. Every place outside the crowd changes nodes, which adds a read to half of all queries for ten minutes, and cancels the gain.
And a crowd on half of the nodes gives each of them more reads, though there are fewer in all. `whole-redraw.patch` has it.

**Fewer, larger pieces** had [lost once](the-crowd.md#options), when a row cost twice as much. The model prices a search by its parts and not by its edges, so it flatters them. By arithmetic their searches take about 1.6 times as long, which is about what the messages save.

## A rush hour

A third of the cars and half of the queries move to five small cities, and 15 s later to the next five. Nothing failed. These were builds before ccf76d88.

| | reads for a query: before, first band, second band | query p99 as the first fills, and once full | copies |
| --- | --- | --- | --- |
| scattered | 2.35, 2.79, 2.37 | 106, 60 | 5 |
| runs | 1.58, 1.88, 2.19 | 21, 21 | 0 |

The lead in reads wears away, as pieces lie elsewhere than their tile did. A layer is drawn anew once it is full, or has twice its tiles.

## One machine of 18 dies, at 12 x

| design | reads for a query | the next 4 s: query p99, acknowledgement p99 | attempts to write that failed |
| --- | --- | --- | --- |
| scattered | 1.9 | 237, 1,103 | none |
| runs, as first built | 2.0 | 767, 1,750 | 1,657, and then writes all but stopped |
| a layer starts where the last did, and the laps are turned | 1.25 | 75, 464 | none |
| the same at ccf76d88 | 1.13 | 53, 155 | none |

**The first runs were worse than no runs.** The second layer had begun elsewhere on the circle, so it shared no node with the first. And the sets were nearly disjoint, so two nodes got half as much again.
Now four share the loss, and none gets over a third more. The two changes were not measured apart.

## The design

| option | verdict |
| --- | --- |
| Disjoint sets of three, kept in the map | Not built. Four or five nodes would leave some idle, and sets need repairs of their own |
| Three neighbours on a ring of nodes | Not built. Uneven machines and zones have no good order |
| Nodes laid end to end, three times round a circle | Chosen. It has no state, takes any weights, and keeps machines and zones apart by limiting their lengths |

- **Deleted:** pairs, the weighing of a drawing by queries, copying much-written tiles for balance, and the readers' rounds and separate rule for open tiles.
- **Added:** the circle, the rule for a misplaced layer, and a sorted queue of nodes in place of a scan for each replica. With the [copy](steps-in-flight.md), the server gained about 1,190 lines and lost 440.
- **Kept against the review's advice:** readers of open tiles, or a small dataset with many queries could use only three nodes; and balancing by heat for tiles that are only read, which get no next layer.
- **Few tiles go to the idlest nodes, as before.** On the circle, 12 tiles on 77 nodes took a voter's machine, and a lone tile never left its nodes.
- **Misplacement is judged by really placing the layer.** Judged by an ideal placing, which the rules for few tiles or cold nodes may never reach, it could have bred a layer every 30 s. That was reasoned, not seen.
- **Heat in CPU time** costs two readings of the thread's clock for each search, at 0.36 µs each. Its gain was not measured alone.

On three nodes only those readings and the unweighed drawing differ. They were not timed.

## Small nodes

`new-tiles-on-small-nodes` had failed on every seed, **mostly from the model's fault above**, which put readers on cold nodes. With only that mended, seeds 1 to 3 had a query p99 of 25, 29 and 387. With the new placement they had 25, 28 and 48.
So the simulation may never have shown the real failure. The script of 80 real nodes was not run again, and that issue stays open.

## A new dataset

The load begins as soon as one write of 1,000 rows is acknowledged. The figures are for its first 8 s.

| machines, load | first tiles | failed: queries, attempts to write | query p99 |
| --- | --- | --- | --- |
| 18, 12 x, over 10 s | 1, as for a dataset that was created empty | 151,989, 27,800 | 2,914 |
| the same | 12 | none | 40 |
| 30, 10 x | 12 | none, with either placement | 26 |
| 12, 8 x | 1 | 37,583, 17,034 | 3,637 |
| the same | 12 | none | 17 |
| 6, 5 x | 1 | 10,157, 3,713 | 608 |
| the same, on a later build | 6 | none | 13 |
| 3, 3 x | 1 | none, 282 | 89 |

**A lone tile cannot be left in time.** Its hand-over needs the very nodes that it swamps, and at 12 x had not ended after 13 s. So a first layer is now drawn from six nodes up, and also for a dataset that was created for its retention or tags.

That one's empty tile is replaced by the usual hand-over, while gateways hold its writes. Swapping it at once would be quicker, but would lose rows if the leader were wrong that it is empty.
Under six nodes a dataset still begins with one tile, since hundreds of small datasets would pay for more.

## Questions for real machines

Each command needs `--url`, and `--part` and `--meet` on several load machines.

| question | `gridfold bench --preload 0 --retention 21m` with |
| --- | --- |
| Does a new dataset refuse nothing, with real compilers? | `--scale 10 --warm-up 0s --duration 60s --timeline 5s` on 30 |
| Is the crowd held once its window is full? How soon do the readers of a closed tile of 40 million rows serve? Is the main loop the limit? | `--scale 10 --warm-up 11m --drill crowd --drill-time 10m --timeline 10s` on 30 |
| Do larger pieces pay with real edges? | the same, with `TileCounts.leastPieceRowsPerSecond` giving 0 |
| Do four neighbours carry a lost machine, and its repair a minute later? | `--scale 12 --warm-up 11m --duration 3m --timeline 5s` on 18, destroying one after 30 s |
| Do saved boxes of Zipf popularity make layers misplaced again and again? `gridfold_tile_splits_total` shows it | `--scale 20 --warm-up 11m --duration 5m` on 30 |
