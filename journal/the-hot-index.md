# The hot index

## The problem

In 0.3.1 a box's edge meets every slab of the window, and a row is built into a tree about four times. The goal is a
search at a third of the cost, and a row at half. [Two plainer layouts lost](a-hot-index-that-lost.md), and that entry has the
roofline: about 14 ns for each run of memory, 7 for each line in it, and 224 for a miss that nothing overlaps.

The search figures are times on one thread of a shared 32-core AMD EPYC virtual machine. It was so busy that one
program varied twofold between runs. So the builds ran in one process, each under its own class loader, on the same
rows and queries, in turns of 10 ms. Only figures of one row of a table are comparable. The runs used two tiles of twelve,
scaled up, and every answer was equal in all builds.

## Decisions

| question | chosen | why, and what lost |
| --- | --- | --- |
| Is it the only copy of recent rows? | No, a cache in front of tails and segments | The prototype kept a log, and built one cold segment from the index: 404 ns a row against 600 here. But a restart must replay 11 GB before it answers, and copies, backups, scrubbing and `recover` all need a new format. Its cold windows were 7 times slower. A cache changes no format, and may give up at any time. That rival was not built in the product |
| Where does it live? | Outside the heap, in one pool of huge pages | On the heap it caused full collections. The price is epochs for readers, and unchecked addresses |
| How does a leaf grow? | Its cell's block is copied, with room for a third more bins | The prototype merged stripes, and a search read up to three for each leaf. Rows are only appended, so the newest copy serves every version and no version pins memory |
| How are values coded? | One code for a slab, which ends when a value does not fit | The prototype had a code for each chunk and stripe, which every loop had to follow. Here an outlier widens a slab or two |
| How are coordinates coded? | 16 bits where a leaf is under 65,536 units wide, else 32 | No ties to settle. It costs 2.7 bytes for each scanned row in place of 2 |
| Two replicas or three? | Three | Not measured. With two, the survivor of a failure has twice the load |

## What each step gained

Mean µs on Kestrel's mix at 10,000 queries a second.

| step | all | new box | new series | saved box | saved series |
| --- | --- | --- | --- | --- | --- |
| 0.3.1 | 218 | 346 | 961 | 55 | 869 |
| the prototype's layout, with ends by leaf and rank | 80 | 95 | 406 | 37 | 273 |
| ends by the rows' strips; one saved box for all slabs; heads remembered | 71 | 96 | 468 | 27 | 203 |

The last three were not timed apart. The heads account for most of the saved box's gain, and the strips for the saved
series'. The strips cost 2 bytes a row, and made a new series 15% dearer. In its own harness on the same day, the prototype took
60 µs against 199.

| other steps, each against its own baseline | effect |
| --- | --- |
| learning every bin that a saved box lacks, in place of four a query | 75 to 70 µs |
| listing runs of lines, in place of single lines with vector stores | none that could be measured |
| touching each run's first line first | none |
| twice the leaves | 3% worse |
| leaving long runs to the processor's prefetcher | none, in heat maps too |
| fetching 200 lines at once in place of 768 | 2% worse |
| guessing a grid's square before searching for it | 3% of a heat map |

| against 0.3.1 in the same process | 0.3.1, µs | this | times cheaper |
| --- | --- | --- | --- |
| Kestrel, seeds 1 and 2 | 218, 202 | 71, 72 | 3.1, 2.8 |
| the crowd, at 3,000 a second | 822 | 329 | 2.5 |
| a drawn fleet: 8 s of disorder, sides times 3, 0.25% heat maps, at 3,000 a second | 399 | 191 | 2.1 |
| its heat maps alone | 46,900 | 26,800 | 1.7 |
| five fresh fleets (seeds 31 to 35), on one tile, at 5,000 a second | 261, 735, 1,174, 688, 723 | 115, 454, 872, 284, 498 | 2.3, 1.6, **1.3**, 2.4, 1.5 |
| their heat maps alone, which are up to two thirds of the time | 24,100 to 108,800 | 8,300 to 100,100 | 1.1 to 2.9 |
| Kestrel, seed 21: AVX-512, AVX2 and 128-bit vectors, in three runs | 174, 201, 227 | 61, 73, 107 | 2.9, 2.8, 2.1 |

| ns a row | add | fold | seal and compact | all |
| --- | --- | --- | --- | --- |
| 0.3.1 | 278 | 271 | 460 | 1,010 |
| this | 102 | 267 | 231 | 601 |

The cheaper add is [earlier work](the-cost-of-a-row.md). Segments take 13.6 bytes a row until they are compacted after an
hour, against 11.4. That compaction is not in the table.

## In the running cluster

Three nodes of four cores. These are single runs, most of them beside other work.

| problem | cause | change | then |
| --- | --- | --- | --- |
| up to 9 full collections in a bulk load | Tails now live for 30 s. They were copied into the old generation, and left it full of holes | A tail's columns fill whole regions of 1 MiB | Not timed by itself. The next floods still had full collections |
| offered 3 million readings a second, two nodes **ran out of heap** | Retried writes came up to 50 s late, so heads grew to 2 million rows. A head that grew kept its dead ranges, and versions pinned old heads: half of the live heap | Heads are packed as they grow. An index ends when the heads pass their share, and rests longer each time | No node died. 2.4 of 2.5 million were stored, with 50 full collections in 100 s |
| with no index, a search took up to 15 ms | It scanned a million rows of tails, where 0.3.1 had runs | Tails that are scanned often get cells, the open one too | With the next change: 0.9 ms in the flood |
| the heap was short | The heads were in no share of it | A tenth of what lies above 4g goes to the heap | 2.5 million held at query p99 171 ms, and 2.8 of 4 million were stored at p99 729. Still 13 to 19 full collections. That build's other shares had also grown with the heap |

`LargeWritesIT` then ran a 512m node out of heap, with the index or without: three requests of 330,000 rows at once now stay in tails until they are sealed.
With six to nine clusters on one machine, one of two runs lost a node as it was, and two of two with the heap of 0.3.1. Halving the tails' share left one
of three, and halving the segments two of three. With both, none of six did. So a small heap now keeps five eighths of itself out of the shares,
and its segments have 131,072 rows. None of six runs then lost a node.

[Side by side](figures-of-0.4.0.md#the-usual-load), at b9bae20 (that table now has a later build), a live search cost 0.39 of 0.3.1's, and the headline was 1.85 times as high. That includes
the [short path](the-short-path.md) and [credits](credits.md), and none of this section's changes but the first.

On three separate machines of four cores, which were slow, one run of each build had a whole window of history. This one answered 11,300 queries
a second flat out and 0.3.1 9,150, and **neither held a p99 of 50 ms above 2,000**. A search took about 325 µs of CPU there, twice what one thread
alone took on such a machine. Why was not found. That build lacked the changes above.

## What is left

Half of a search is waiting for memory, at about 10 ns a line. The edges of new boxes are most of those lines, and they
grow with the square root of a leaf's rows, while smaller leaves need larger tables. A heat map of 64 by 64 has squares
as small as leaves, so it reads every row: 0.3.1's bit planes are nearly as good at that. [Heat maps](heat-maps.md) has what came of that.

## Wrong guesses

- **"A cache may give up at any time."** It may, but what stands behind it must then be quick enough, and plain tails were not.
- **"A saved series is cheap once its bins are known."** At first it cost as much as a new one. Part of that was the
  benchmark, which had warmed each box at one instant, so that it was still learning. A real cluster's first minute
  is the same.
- **"An end's few rows cost little."** Each edge leaf was two scattered lines, and there are eight to a cell.
- **"Listing lines costs 30%."** That was the profiler, which gave a tight loop's waits to the code inlined before it.
- **"No index is needed while a tile has later rows."** One misdated backfill would have left its tile with none for
  good. An index now stops short of times that are already full.
