# Offering the core

**This is not in the product.** It looked like the cheapest way left to shorten the slowest queries at 4 x, and gained nothing in [whole runs](#whole-runs).

## The problem

[At 4 x](holding-four-times-the-load.md#half-an-hour) a node's threads wait for a core about as long as they run, with one core of four idle. A query passes five or more threads, and each may find a fold or a checkpoint amid its slice of about 3 ms.
The kernel's idle class for that work [helped](holding-four-times-the-load.md#what-failed), but a thread cannot leave it. `Thread.yield` does about the same on recent kernels, which take the rest of its slice from a thread that yields, and the thread decides each time.

## The trials

Three nodes shared four cores of a busy machine, with a minute or more stored. The variants took turns of 4 s within one run, and a small client timed about 8,000 queries in each. Folding, building and large reads yielded where they give way, at most once in 100 µs.

| load; cores used | p99 in ms: never yielding | always | a third variant |
| --- | --- | --- | --- |
| 0.7 x | 46 | 26 | one time in five: 27 |
| 0.9 x; 3.1 to 3.5 | 74 | 39 | spoilt by a slip in its clock |
| 0.9 x; 3.1 to 3.8 | 110 | 77 | lending at most as much time as it runs: 140 |
| overloaded, with a starved generator | 756 | 490 | one time in five: 689 |

Always yielding led in all four. **But the turns flatter it:** what it puts off is done in the next turn, which was the third variant's. In the first run both of those beat the plain turn, and in the third their mean did not.

## Why it stayed out

- A thread that always yields gets about a thirtieth of its share beside busy neighbours, so the rule needs a bound. [The patch](../experiments/time/offering-the-core.patch) yields only while some query has just waited, and the work's backlog is under a third.
- That rule's two runs on real machines were lost. One began cold at 4 x with 12,000 queries a second, and collapsed with and without it. In the other a host took 2.3 of one node's four cores.
- The simulation does not model it, and it changes how far folding lags in a flood.

## Whole runs

dbc05bdf ran alternately with and without the patch on the quiet machine, three times each, with three to five minutes stored and the page cache of three nodes of 16 GiB.

    bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-23 --memory 13g --retention 21m --scale 4 --preload 90s --warm-up 0 --phases 15s,30s,45s:14000,12s:8000:2,30s

| | without | with |
| --- | --- | --- |
| seconds that the host took from the cores | 406; 0.4; 2.6 | 32; 485; 1.6 |
| p99 at 4 x, in ms | cut off; 24; 19 | 34; 167; 18 |
| with 14,000 queries a second | 25; 34 | 30; 6,030; 23 |
| in 12 s of twice that feed | 496; 832 | 213; 6,030; 950 |
| million rows stored a second then | 2.88; 2.79 | 2.63; 2.09; 2.57 |
| p99 in the 30 s after it | 65; 102 | 67; 6,030; 717 |

The host spoilt one run of each. Among the other four, the difference in the tail is less than that between two runs of one build, and the flood stored a twelfth less with the patch. So it stays out.
The spoilt runs show again what does set the tail: a host that takes a core or two turns 4 x from held into a collapse.
