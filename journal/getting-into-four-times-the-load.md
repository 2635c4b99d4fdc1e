# Getting into four times the load

## The problem

The [mean cost of 4 x fitted](four-times-the-load.md#the-roofline-at-4-x) in twelve cores, but the cluster collapsed when 8,000 queries a second began, and never came back.

Each run below is a single one with its own seed, on a machine that ran nothing else. A **full** run has 52 GiB, a retention of 21 minutes and 16 to 19 minutes stored.
A **short** one has four minutes stored, windows of three, a pool cut to 2.7 GB and 34 GiB. Both short ones used one seed.

| run | code | result |
| --- | --- | --- |
| 1, full | 12879983, with no advice on segments and no reads sent to cold replicas | Killed with no output, probably for lack of memory. The generator keeps up to 100,000 open requests of 70 KB |
| 2, short | the same, on 4a424fd1 | Queries recovered after 24 s. **The feed never did:** 0.7 to 2.2 million rows a second, acknowledged 11 to 14 s late, with two cores idle |
| 3, short | ten minutes' further commits, and queries at 400, 2,500 and then 8,000 a second | Nothing refused. p99 36 ms at 2,500, and about 300 at 8,000, on 8.7 cores. The main loops took 1.3 of those, against 0.4 in run 2 |
| 4, full | with slabs for searched runs, shared rounds, an early write budget, and changes 1 to 3 below | Collapse. A search took 4 ms, the disk read up to 380 MB a second, and writes were held to 200,000 rows. The host was busy |
| 5, full | 41b376fa's code: runs get their slabs at once, bins close in turn, retried rows are cheaper, and changes 4 and 5 | **Recovered in 40 s,** with the feed going on. The next minute had p99 116 ms on 10.3 cores, and the 40 s after it 35 on 8.9 |
| 6, full | 36c35fc9, which adds change 6 | Recovered in 30 s. Then 58 ms for a minute, and 35 for 30 s |

Runs 4 and 5 differ by many commits, so **no run says what each change below gains by itself.** A full run takes 13 minutes.

## The kernel forgets pages that are in use

Tiles' files are mapped with `MADV_RANDOM`, since [a miss would otherwise read 8 MiB](past-the-index.md). The feed's writes then push out even the pages that every query reads.
A script in a group of 500 MB read two mapped files of 60 MB at random, while it wrote 2 GB to a third:

| mapping | major faults |
| --- | --- |
| plain | 0; 0 |
| `MADV_RANDOM` | 49,395; 45,564 |
| that, after `MADV_POPULATE_READ` twice | 42,714 |

So Linux does not count reads through such a mapping as use. That explains the older note that a page "lasts 17 s" under pressure. Every search reads the side runs, so it waited for the disk.
They now have [slabs in the pool](slabs-for-runs.md), built while their pages are still cached. Building them only once searches had paid for it was too late, as in run 4.

**The cause remains for all other files,** such as a storm's runs and old hours. Not built: plain mappings whose every read is announced, which collapse if one is missed; a second, plain mapping that is touched after each read; and `pread`, which needs a descriptor for each file.

## The changes to who is asked, and what is kept

| | change | why |
| --- | --- | --- |
| 1 | `Gridfold-Homes` leaves out a tile's third while memory is short | A third of the queries came to a node that had to pass them on |
| 2 | A third keeps the bins that its batches' late rows reach | Those were sought in files, on the thread that applies cuts. A fixed minute failed three tests with windows of 200 s, so it is the fading mean of each batch's earliest row |
| 3 | A warm replica's queue does not count against it | From 80 ms on, reads went to files, which cost tens of times more |
| 4 | Nor does its having just refused a read | The same, by way of the standing `AVOIDED` |
| 5 | A node with a fast feed and no queries makes up searches (`tile.Practice`) | The search code was cold. Run 5 made 211,000 of them |
| 6 | The client divides a node's open queries by its tiles, in place of subtracting two for each | With 20 open at each node, chance outweighed a tile. About 72% of the queries were answered where they came in run 5, and 76% in run 6 |
| 7 | A bin counts as asked for until one step of the feed later | See below |

**Practice did less than I hoped.** The first ten seconds still take seconds a query, and their searches cost three times the usual. It warms neither HTTP nor the totals of saved boxes. It should be timed alone, and deleted if it does not pay.

## Keepers that dropped what they needed

Runs 5 and 6 loaded two to four ranges of bins a second, and their pools stood at 7/8 where they should fill to 31/32. My guesses were the heap's share and holes in the pool. Counters in run 6 showed neither.
In 80 s all 317 drops were to make room for a load. Of those, 104 were a keeper's "unasked" bins, and keepers began 105 loads.

Demand is an age, counted back from the newest bin. But a window that a new tile's start cuts off begins at a fixed time. So each bin that closed made the first bins look unasked until the next query.
The keeper dropped them, missed them, and pushed the seconds out until a load was allowed. That is reasoned from the code, and a unit test has the arithmetic.

## Three runs of a3720bc6: not held

These had 18 to 19 minutes stored, a warm-up of 60 s and two timed minutes. No checked answer was wrong.

| seed | result |
| --- | --- |
| 831101 | Recovered after 60 s. One minute was held, at p99 28 ms on 8.3 cores. The next had 142. The loads had all but stopped |
| 831102 | Collapsed for good: 705,000 queries missed, and 920,000 rows a second stored |
| 831103 | The same: 734,000 and 878,000 |

In both collapses a search took 6 to 8 ms, with over 10,000 major faults a second. The start was worse than in runs 5 and 6. The longer history, change 7 or the seeds may be why.

## Made-up searches count as demand

One run at 2 x, on nodes of two cores with a pool of 2.7 GB on a busy machine, listed each index's memory. That pool is a third too small for a true half scale, and the run collapsed.
Before any query came, thirds already counted as asked for 21 minutes back, because Practice's searches count as demand. A tile that is no longer written gets no practice, so even its keeper would give way to those thirds.
At 4 x a layer should fill after about 16 minutes, which would explain why the runs with 18 stored were worse. That is reasoned, not shown.

The branch `keepers-first` has three changes that are **neither tested nor timed**: made-up searches keep nothing in memory, a load displaces no higher rank, and a node that has not reported counts as no warmer than the asker.
