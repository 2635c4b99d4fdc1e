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
