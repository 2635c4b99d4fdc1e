# A backlog's rows, from the tail on

## The problem

[The storm](where-a-late-rows-time-goes.md) took 151 s at a p99 of 138 ms, for a target of 75 s at 50. This entry covers what happens once a late row is in a tail.
It was indexed for searches, built into a run, merged 1.5 times, and copied into slabs, and every query met all of those.

**The roofline** is one partition by place (about 25 ns), sensors (10), packing (40), a file (20) and a slab (60): about 155 ns, beside 250 for a punctual row's folding and saving.

All figures are single runs on a busy AMD EPYC, where one build varies by a fifth. Builds in one table ran side by side, and gave equal answers.

## What to keep of merges and slabs

`LateBench -Dstorm=1 -Dslabs=true -Dhistory=45 -Dafter=60 -Dsample=12 -DfirstTile=5 -DcacheBytes=190000000` gives one tile a fifth of the storm. Its times for a query are divided by 2.4 here, so that they stand for the whole storm.
These were knock-outs of the old code, with times by the clock.

| | µs a query, late in the storm | a minute after it | ns to build a row |
| --- | --- | --- | --- |
| unchanged | 970 | 260 | 648 |
| no slabs of runs | 1,020 | 670 | 541 |
| no merges | 1,100 | 530 | 518 |
| neither | 1,840 | 1,630 | 433 |
| no merges, and slabs at once | **870** | 550 | 536 |
| the same, with no cells for tails | 1,580 | 590 | 418 |

So while the storm lasts, a slab for each run does as much as merging. Afterwards both are needed, and they pay: 290 µs for 667 queries a second and five minutes is 600 ns a row, and a merge with its slab takes 240.

## What was changed

| change | gain by itself |
| --- | --- |
| [no hand-over for a backlog](bugs/a-storm-hands-over-its-tiles.md) | the largest. See the next table |
| runs of the same times wait while the tails hold more such rows, up to 16 | a row is built 2.0 times, from 2.5 |
| a tail's cells are built with no sensors, hashes or filter, in a kept workspace | 130 ns a row to 80, and about 100 fewer bytes of garbage |
| a sensor that equals the one before is not looked up | numbering took 54 ns a row. It is now under 20 |
| dense scans test times in vectors, and the loop for the last span is gone | scanning tails went from 66 ns a row to 26, with cells also built twice as soon. A punctual feed spends 1.2% there, from 1.3 |
| the threads that fold build those cells | not timed alone. Background work has a sixteenth of the cores just when these scans crowd them |
| every recent side run gets its slab, where a storm's had to pay first | searches fell from 756 ns a row to 670, for 18 more of building |
| a slab's bins go by the run's usual times, and may be fuller | a run in order of time got bins three times too full, and so no slab on a small node. `aSearchAmidDisorderScansATwentiethOfItsRows` now passes |

The first five of the store together took folding and building from 773 ns a row to 700, and searches from 485 to 442. That is much less than their parts, since the run includes the live feed, the search for repeats and the compiler's first seconds.

One node of `13g` on four cores, with a third of the queries and two minutes stored, stands for one of three. It parses all the writes, and was patched to have twelve tiles.

| the storm at 1 x | stored after | p99 of queries | cores |
| --- | --- | --- | --- |
| the store's changes, and no search for repeats in runs (inexact) | 90 s | 118 to 164 in most spans of 10 s; 1,454 queries missed | 3.6 |
| that, and no hand-over | 60 s | 25 | 2.2 to 3.3 |
| **exact,** with the table of fingerprints, on a busier host | **60 s** | **60;** 35 to 53 in five of its seven spans of 10 s | 2.8 to 3.4 |

## A design in which disorder does not matter

[`side-heads.patch`](../experiments/store/side-heads.patch) routes each side row once, under splits drawn in advance, into a head for its stretch of two minutes. It is cheap to search from that moment, and tails need no cells.

| ns a row | indexing | searching the index and the tails | heap, bytes a row | builds of a row | folding, building and searching in all |
| --- | --- | --- | --- | --- | --- |
| cells for tails | 80 | about 75 | 58 | 2.0 | **1,142** |
| side heads | 100 | 43 | about 100 | 2.3 | 1,183 |

It lost narrowly. Half of its cost is moving parts that have outgrown their room, and its heap brings checkpoints sooner, so runs are smaller and are merged more.
To win it would have to replace the tails, sensors included. Even then it would save little at the checkpoint: dividing rows takes a fifth of a build, and the rest is gathering, ordering and packing them.

On paper, one mutable index for all of a window's side rows scans about 200 µs a query, since it can have no running totals and no remembered boxes. Twelve slabs take as long.

## What failed

| tried | result |
| --- | --- |
| a head that waits 5 s at most | with all rows up to a minute late (`StoreBench -Dretried=100`), side rows rose from 5% to 39%, and a row from 486 ns to 771. With 15 s of disorder they rose from 1.6% to 6.2%, at no clear cost. It was left out |
| cells for tails at a quarter of the price, which is nearly at once | 40 ns more of folding, and no less searching, since a tail then has more pieces |
| thin bands in a tail's cells | no change |
| yielding the core wherever work gives way | a p99 of 122 to 133 ms for 118 to 164, at the same rate of misses |
| delayed writes newest first | not run again. [It had shown no difference](the-order-of-admission.md), and it lowers the rank of whoever is behind |

A punctual feed and one with 15 s of disorder scan the same rows as before, and give the same digests. The second takes 546 ns a row and 29 µs a query, from 550 and 28.

## Feeds that fall behind

`feed-sinks-after-a-stall.py` was cut down to one node of two cores, with its unordered client at 70% of the limit. This is one pair of runs, side by side, and the old build's load had one core where the new one's had two.

| after a stall of 45 s | offered, million rows a second | stored in the last 40 s | behind after 70 s |
| --- | --- | --- | --- |
| before the work on late rows | 0.99 | 0.89 | 52 s, and growing |
| after it | 1.02 | 1.16 | 35 s, and shrinking |

So it now recovers, but slowly, and a tenth to a quarter of its queries took over 200 ms meanwhile. The script itself, with three nodes, was not run, and stays among the known issues.
The simulated `outage-after-a-flood/triggered` met every goal with seeds 1 to 6, and its second phase had a p99 of 15 to 25 ms. [Earlier builds](the-order-of-admission.md#a-wrong-guess-this-gives-no-margin-after-a-flood) reached 168 to 1,316. Its script on real nodes was not run either.

## What stands in the way

**A late row still costs about 1.5 times a punctual one, for a target of 1.3.** On that node, 1.6 million further rows a second took 2.2 further cores in the storm, and 1.25 to 1.5 in order of time: 1,370 ns against 780 to 940.
That leaves out the one merge after the storm, and the searches until the window has passed its rows. It was not measured with 19 minutes stored and a small page cache.

| ns for each late row, by a profile | |
| --- | --- |
| building runs, with the merges that began in the storm's last third | 210 |
| their slabs | 135 |
| cells for tails | 65 |
| searches of all those | 170 |
| the collector, which marks all the time | 135 |

A late row is thus partitioned by place three times, and five if it is merged, where a punctual one is once. Each of those paid for itself in the first table. Fewer would need larger first runs, and so tails of under 58 bytes a row.

**At 2.5 x** that node stored 116 million of the 240 in the first 165 s, and was then stopped. That makes about 340 s, for a target of 300. Nothing live was refused, and the p99 was 84 to 159 ms in all spans but two, which had 240 and 252.
Searches took 29% of its time, and half of that went to tails' cells and to runs that had no slab yet. Late writes are paced by those searches, and building is held to a sixteenth of the cores by them.
The next things to try are slabs built by the threads that fold, and slabs built from a checkpoint's unpacked rows, which saves reading the run three times.
