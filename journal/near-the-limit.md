# Queries near the limit

## The problem

With [the hot index](the-hot-index.md) the headline was 1.85 times 0.3.1's. Steps failed on their p99 with a quarter of the
cores idle, and a live search cost two to three times what it did in the store's own benchmark. Neither had a known cause.

Most figures here are from one node of four cores, on a machine of eight that also ran the load. Such a node takes the
whole feed, as each of three does. These machines differ: the same search took 67 µs on one and 200 on another. So options
were compared inside one process. A scratch build changed between them every 3 s and kept a histogram for each, or the
store's benchmark ran several builds in turn.

## Where a search's time went

A scratch build timed each step of every search. Mean µs for a query of Kestrel's mix, with 19 minutes stored:

| step | three nodes on one busy machine, before | one node on a quiet machine, after |
| --- | --- | --- |
| leaves on a box's edge, in whole bins | 61 | 24 |
| a window's ends, in crossed cells | 43 | 15 |
| the same in whole cells | 24 | 8 |
| heads of the rows on time, and of the late ones | 18 | 8 |
| the head of the strays | **17** | 0.1 |
| tails | 15 | 4 |
| extremes; recalling saved totals; finding cells | 9; 9; 4 | 3; 3; 1 |
| segments, and the rest | **8** | 1.5 |

Series are a tenth of the queries and 42% of the time. The bold figures were faults, and grew much worse in longer runs:

| fault | cost | change |
| --- | --- | --- |
| An index began at the median time of its first rows, so a new tile's first second was left to the segments. A rebuild would have filled it, but none starts in a pool that is four fifths full | 50 to 77 µs on **every** query, for as long as its window held the start of a layer | A tile with few rows is indexed whole |
| Late rows' bins closed by a front that is the median of 64 samples, and wavers by seconds. A twentieth of the late rows became strays, where a two-hundredth was meant. Series read those row by row | 17 to 28 µs | Those bins close a third of their lag later. The strays that remain are from an index's first minute |
| A slab lasts nine minutes and was dropped whole. The pool holds 23, so tiles fell back to 14 and series went to the segments | 1.5 µs rising to 9 within two minutes of the pool's filling, on the quiet machine | Bins are dropped eight at a time, from all tiles evenly |

The store's benchmark had none of these, since it runs for too short a time, on two tiles, with memory to spare.

## Where the tail came from

A log of every 100 ms showed it. At three quarters of the cores, a seal took one or two cores for 300 ms, copying a slab's leaves one for
90 ms, and the collector's marking half of one. Sealing was meant to be held to a ninth of the cores. But a slice was charged 300 µs at
most, and sealing gave way far less often than that. Folding never gave way.

| option, each on top of the last | p99 in the node, ms: one node at 12,700 a second | one at 16,100 | each of three at 10,800 |
| --- | --- | --- | --- |
| as it was | 48 | 49 | 36, 20, 14 |
| slices are charged their CPU time, and the background begins at a weight of ¼ | 25 | 47 | |
| folding has its own pool, and gives way | 28 | 43 | 10, 11, 13 |
| turns of 1 ms, whose replies are sent together | 25 | 47 | |
| a node stays crowded for 10 ms, not 2 (**chosen**) | 21 | 45 | 10, 13, 9 |
| the loops at the feed's priority | 30 | 46 | 10, 14, 12 |

At 16,100 that node was simply full, and the load's connections bounded its queue. Sending a turn's replies together saved
0 to 3% of a query's CPU.

## What did not pay

| option | gain by itself | verdict |
| --- | --- | --- |
| scanning 16-bit columns with 32 rows to a vector (713b129) | 3% of a new box, 2% of all | dropped: 85 more lines |
| adding up a tail's newest rows in one loop | 2 to 3% | kept, since a crowd's tails are dense |
| cells' first rows stored by step and not by cell | 0 to 1% | dropped |
| that, with 32 or 64 steps to a bin in place of 16 | 0 to 2%; 1 to 4% | dropped: up to a tenth more memory |
| bins half as long, with as many leaves | 3 to 9% | dropped: an eighth more memory, which the pool lacks, and folding a tenth dearer |
| for each popular box, its rows sorted by time | about 7% for 400 MB, by arithmetic | not built |

## The roofline

A C program read runs of about 24 lines at random from 6 GB of huge pages, and added them up as a search does.

| ns a line | |
| --- | --- |
| only loading them, 768 at a time | 8.0 |
| loading them and then adding up, as `RowScans` does | 12.8 |
| the same, with each run's first line loaded before the rest | 12.2 |
| adding up with no loads ahead | 13.3 |
| loading the next run while adding up this one | 15.7 |
| the same with prefetch instructions, which Java does not have | 9.0 |

So the scans are within 1.4 times of what the machine can do with these bytes, and more must come from reading fewer. One byte for a
coordinate, with ties settled from a second, would save about a quarter of the first row of the first table. It was not built.

Outside the search a query takes 50 to 80 µs, half of it in the kernel. The other half is spread so evenly that no method has a
thirtieth of it, but for Netty's own reading and writing.

## Wrong guesses

- **"The collector's pauses make the tail."** They are 10 ms every 2 s, and the tail was 100 to 300.
- **"Fewer lines make whole cells cheap."** A third of the lines gained 7% of a series. Each cell's rows are on a page of their own.
- **"A tile with no unsealed rows has stopped, so its heads can close."** True of a cluster, but a minute too late for a crowd, and in the store's
  benchmark it closed live bins and made series six times dearer. The tile's own end is used.
