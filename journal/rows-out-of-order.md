# Rows out of order, and bursts

## The problem

At [four times the load](four-times-the-load.md), a feed that fell behind stayed behind, and even a level one made queries wait in bursts. The targets were 1.2 µs for a further row over three replicas,
and a retried feed at under 1.5 times the cost of an orderly one. **Both are missed.**

All figures are from four cores of a very busy Xeon, where one build varies by a fifth. Builds on one line ran side by side. Those of single changes are single runs.

## Together

`StoreBench -Dcars=8000000 -Dsample=6 -Dthreads=1 -Dcheckpoint=11 -DstepMillis=20 -DfoldMillis=180`, with seeds 6101 to 6103, in ns of CPU for a row on one replica. The collector and joins are left out. Each pair gave the same answers.

| | 12879983 | after |
| --- | --- | --- |
| in order | 486, 560, 511 | 384, 446, 405 |
| of that: adding; folding; checkpoints, for the last seed | 118; 286; 107 | 98; 237; 70 |
| 40% of the requests up to a minute late, and 10% sent twice (`-Dretried=40 -Dtwice=10`) | 3,210, 3,141, 3,297 | 1,004, 1,152, 1,051 |

So the three stores alone still take 1.2 µs there, where the floors for finding repeats, folding and sealing add up to 0.08. A retried feed costs them 2.6 times an orderly one, from 6.
One real node, which is one replica and the whole gateway, took about 0.96 µs a row in a bulk load.

## Why a feed stayed behind

The guess was that side rows are dear to build. They are, but two other costs came first.

**True repeats.** A request that times out is sent again, though it was stored. A node at 2.5 x was stopped for 15 s: of the next 44 million rows, 3.7 were repeats and 4.9 side rows. With these changes it was level about 20 s after it went on.

| change | gain by itself |
| --- | --- |
| a waypoint every 128 rows of a block of sensors, for 0.06 bytes a row | adding fell from 930 ns to 594, with 5% sent twice |
| a late row is compared with its leaf's packed longitudes, a word at a time | 601 to 522, in separate runs |
| plain codes in parts, for 1.2 bytes a row until the slab is joined | about 15% of adding with 10% sent twice, and 15 ns of any row's checkpoint. Separate runs, scaled by their folding |
| suspects sorted as numbers, with their lines fetched together; a vector pass over the head's part | not timed alone |

`FileBench` has a repeat in a joined file at 12 µs, from 43, and in parts at 9, from 29. Those are cold pages; in `StoreBench` one takes about 3.

**The head's file.** Disorder makes the head 16 s long, and each checkpoint wrote it again, at about 150 ns a row, since its ids lie all over their table.

| change | gain by itself |
| --- | --- |
| format 2 has the ids in the table's order, and rows that name them | checkpoints fell from 681 ns a row to 349, at one every 4 s. In order, from 103 to 83 |
| a checkpoint falls due just after a bin has closed | not timed. By arithmetic, most of the head's bytes in an orderly feed |
| a filling buffer hurries only the tiles that hold its older half | not timed. Before, one lagging replica had every other write its head every two seconds |

## Bursts

| cause | change | before; after |
| --- | --- | --- |
| a join synced 600 MB at once | any file is synced every 8 MiB | in a script, a log's worst sync took 498 and 374 ms; 14 with steps of 4 MiB, and 20 to 23 with 16 |
| twelve tiles closed their bins at one instant | each front waits up to a second of its own | the dearest 360 ms of a bin took 780 to 900 ms of CPU; 450 to 500 |
| they also ended and joined their slabs together | the first slab is up to 16 bins shorter | not timed |
| at a new layer, a front ended up to 10 s before its tile, and tables of sensors were rebuilt as heads doubled | it ends at the end, and at once if heap is short. A table that is three quarters in use stays | the dearest 360 ms took 2,971; 1,320. Side rows fell from 3.6% to 2.4% (`-Dretile=42`) |
| versions keep their tails for two seconds, so the collector copied each | a fast tile's tails fill whole regions | at 3 x on one node, 166 MB a second copied and 37 ms of pauses; 63 and 24 |
| a slab was trimmed by a quarter of what was left | by a quarter of its first size | by arithmetic, three rewrites of each row; one and a half |

That last change first broke the rule that three quarters of a tile's rows lie in its box, which a property test found. Mending it showed an older fault:
a horizon inside the bin that completed a quarter had the whole slab dissolved, and not trimmed.

Shifting each tile's bins would spread the closings over 4 s and cost no memory. But a slab would then begin before its tile, and windows would meet one end more.

## Folding

Taking a part at a time, routing four rows together and numbering sensors from anchors gave 257 to 227 ns together. The profile has sensors at 37 ns from 51, and the head's copy at 33 from 53.
**Routing gained nothing:** it is bound by its instructions, not by their order. What is left is flat, with no step above 25 ns.

## The storm

`LateBench -Dstorm=1 -Dslabs=true` has the storm meet 20 minutes of slabs. Adding took 560 ns a row, from 717, and building 537. After that run, a slab that is often searched got a filter of its sensors.
In `FileBench` a late row of an unknown sensor then took about 50 ns, from 700 in memory and 2,700 in a file. All those rows have one id, which flatters the filter.

**The storm at 1 x was not run again on a cluster.** One run at 0.3 x had three nodes and the load on the same four cores, just after each node had been killed in turn. Of its 214 checked answers none was wrong.
But a storm of 2.9 million rows in 10 s overloaded those cores: 76 queries were missed and 2,198 attempts to write were refused.

## Not built

The gains are by arithmetic.

| option | gain | why not |
| --- | --- | --- |
| a head that waits for a minute | late rows end up in slabs | 2.7 GB of heap at 4 x |
| the sieve's filters are kept for a minute | 300 ns for each side row | 115 MB, and a new argument for exactness. It is the next thing to try |
| saved bins' codes stay in memory while repeats are many | 1 µs a repeat | 400 MB of the pool |
| fewer versions are kept in a bulk load | they hold about 100 bytes for each row of the last two seconds. At 2.8 million a second, a node used up to 2.7 GB of 3.9 | slow reads would start again. A much faster load may need it |
| narrower columns for rows between nodes | 34 bytes to 28, since the id is half of them | it pays only between machines |
| [cheaper old hours](old-hours-once.md) | | a new profile is as flat as that entry's: unpacking 36%, dividing 28%, leaves 25% |
