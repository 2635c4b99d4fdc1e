# Speed of the whole system

**Problem.** Three nodes of four cores saturated near 14,000 queries a second, loaded 2.3 million rows a
second, and had never been drilled. All runs here are single ones on a shared 32-core VM at a load
average of 25 to 110, so small differences mean nothing.

## Collector

Three minutes preloaded. Bulk is the best 10 s of the preload, in millions of rows a second.

| option | pauses | p99 at 2,000/s | bulk | verdict |
| --- | --- | --- | --- | --- |
| G1, 10 ms goal | 6-10 ms, 1 a second | 8-12 ms | 2.1-2.8 | kept |
| with 16 MiB regions (8 minutes preloaded) | 8.6 ms, 1.5 a second | 12 ms | 4.2 | 12% of bulk CPU in the collector; not adopted, but never ruled out |
| 4 ms goal, tenuring 1, compact headers | 4 ms, 3 a second | 9 ms | 2.8 | same share of time paused |
| tenuring 1 alone | 6 ms | 10 ms | 3.5 | 51 full collections, most of them under overload |
| no class unloading in concurrent cycles | remark 9 ms to 1.2 | | | kept |
| generational Shenandoah | 32 degenerate or full, the latter 130-150 ms | 11-24 ms | 2.7 | lost |
| ZGC | 0.03 ms, but hundreds of allocation stalls | 9 ms; 7 at best | 2.8 | its heap gets no huge pages here, and hides from RssAnon |

Long scheduler slices or `SCHED_IDLE` for background threads gave p99 9-10 and 8-9 ms against 9, which is
noise. Syncing segments every 2 MiB did not move the acknowledgement's tail. Neither was kept.

## Changes

| change | before | after | cost |
| --- | --- | --- | --- |
| write segments in 2 MiB steps (237d6ab) | random reads of a mapped file 1,300-3,000 ns, in a C test | 310-440 ns | 2 MiB a writing thread; only while the kernel has huge pages free |
| group rows by tile at the gateway (de048b1) | about 100 ns a row on every replica | slicing is 0.5% of a node | more parts in a chunk |
| pull at once when pushes have stopped (de048b1) | median 12 ms with merge workers stopped | 1.3-1.8 ms | a spare pull after a late push |
| pace old rows (95951df) | a backfill failed half of the queries | none fail | 0.2-0.5 million rows/s, from 1.5 |
| slow small queries keep their turns (ff82089) | one waited out its deadline behind a huge query | worst 2.2 s | |
| fold tails at 180 ms (c05a8b9) | merge lag p99 under 500 ms | under 200 | more runs to search, not measured alone |
| a window on admitted writes (6ed7ed9) | overload drove acknowledged rows to zero | 0.6-1.7 million a second | 429s during a preload or a long stall |

The wrong guess for the bulk limit was the disk, which was 29% busy. It is the bound on merges in memory:
2.25 segments at once in place of 1.5 gave 2.5 million rows a second for 2.0, but left 2.8 of 3.1 GiB live,
so the bound now grows with the heap instead (d013523). Segments of half the size did not hold 3 million
either, and took 11.9 bytes a reading for 10.6.

## A regression that was not one

Just before 95951df, with 16 MiB regions and 8 minutes preloaded, 10,000 queries a second had p99 16.5 ms on
7.7 cores. At d013523 they had p99 102-142 on 10 cores of another machine, and 1,070 on 10.8 cores with 19
minutes preloaded. The changes between were tuned on 2,000 a second and on bulk loads, and the high rate was
not run again until the end. That was the mistake.

A repeat of d013523 with 8 minutes preloaded, on the first machine, gave p99 729 and 172 ms on 10.8 and 9.8
cores. So the length of the history is not the cause, and huge pages were in use. The foreground pool took
2.3 cores of a node where it had taken 1.45, and all other threads 1.3 for 1.1. Still to be told apart: the
changes to the cells in between, the shorter fold interval, the region size, and the machine's neighbours.

It was the neighbours. d218743, with the same store, later gave p99 14-63 ms on 7.5-8.3 cores in four steps of
10,000 a second. See [timelines](timelines.md).

## Waves of compactions

The first step past 10,000 queries a second missed queries in every run, while a later one could answer 25,000.
The guesses were a redraw, new readers, or vector code that had been deoptimised. The logs showed no redraw after
the preload, and in a smaller run no deoptimisation of the search. Each node's CPU by thread, every 2 s, showed the cause:
the background pool goes from 0.1 cores to 0.8-1.4 for 6-8 s, about once a minute, and that node's p99 follows. Tiles that
are born together reach four segments together, so these are taken to be compactions. The waves come at
different times on each node, and a node answered all of its own queries while its peers had time to spare.

Runs on a 32-core VM that ran nothing else, with 9 minutes preloaded and steps of 10 s. Each figure is one step's
p99 in ms. The first two rows ran alternately, and so did the last two, on another VM.

| build | 10,000 a second | 15,000 | 20,000 |
| --- | --- | --- | --- |
| afa2506 | 22, 45, 103 | 34, 34, 42, 53, 79, 104 | 215, 516, 766 |
| 7dea174, with the search's changes below | 19, 23, 50 | 27, 28, 43, 57, 63, 70 | 50, 117, 651 |
| one compaction at a time | 26, 37, 109 | 58, 90, 93, 119, 130, 141 | 102, 181, 379, 440, 557, 782 |
| that, and a node passes shares to a peer that is twice as quick | 18, 21, 22 | 30, 48, 49, 65, 69, 98 | 81, 118, 124, 287, 524, 586 |

One compaction at a time showed no gain and was dropped: one still takes most of a core, at nice 5. Passing shares on helps
while some node has time. At 20,000 a second the three use 10.6 to 11.8 of their 12 cores, so that aim
needs less work, and is missed. Not tried: compacting in short slices, or at a lower priority than folding.

## A lottery in the compiler

To compare searches on a host that drifts, several builds were loaded into one JVM and given the same queries in turn, a
fraction of a second each. Copies of one build then took either 320-335 or 440-460 µs a query. The slow ones
allocated 520 KB a query against 2: the compiler had not inlined the one helper that took vectors. With it written out
(d275c55), a slow copy's 256 µs became 188-195, and in a crowd 2,060-2,170 became 1,610. None of nine real nodes of
the old build drew the slow code, going by their allocation, so this removes a risk and does not raise the usual rate.

It nearly chose a wrong design: touching only each block's ends "won" by a fifth, until it was run twice.

## Edges through dense rows

Half of a search is waiting for memory, and 15% is copying and checking, in a crowd as elsewhere. Nothing tried beat the present
design. Mean µs a query over 10 minutes, each table in one JVM, with equal answers:

| leaf, slab | mix | its new boxes | mix with a crowd | its new boxes, one window | its p99 |
| --- | --- | --- | --- | --- | --- |
| **1,024, 1 million** | **297** | 622 | 1,683 | 2,148 | **11,600** |
| 1,024, 2 million | 322 | 554 | 1,681 | 1,958 | 15,700 |
| 1,024, 4 million | 320 | 501 | 1,691 | 1,792 | 20,200 |
| 512, 1 million | 301 | 612 | 1,668 | 2,043 | 13,900 |
| 512, 2 million | 371 | 619 | 1,923 | 2,151 | 20,500 |

Thick slabs make edges cheaper, and the crowd's series give it all back at their ends.

| fetching | mix |
| --- | --- |
| **every line, block after block, 33 to 64 cells at once** | **277** |
| 9 or more cells at once; 97 or more | 294; 302 |
| copy and check in one loop | 290 |
| only each block's ends; five points of it | 303; 314 |
| the first line of every block, then the second, and so on | 362, though it was mostly quicker in C |

Reading only a coordinate's top planes would save lines, but a block's check covers all of them.

## Ten thousand windows

With windows of 100 ms, a piece of a timeline spans 37 buckets, just past the 32 at which a leaf was unpacked row by row.
The limit is now 128 (e58f881), and 6,000 windows over 241 million rows take 1.4 s of CPU for 4.2-5.7. Beside
10,000 queries a second, 9 of 10 such series still failed. A read that takes over 700 ms is also asked of
the other replicas, which may be the rest of the cause.

Slow queries after a backfill could not be reproduced at 0.4 x: the worst was 230 ms during it, and 57 from 10 s after.
