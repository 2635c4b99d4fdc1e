# A search on a real node

## The problem

[At 4 x](holding-four-times-the-load.md#half-an-hour) the slowest queries wait for a core, and searches are a node's largest cost: 0.8 of its 3 busy cores.

## Questions for separate machines, written before the runs

`StoreBench` can hold only two or three of the twelve tiles beside other work, and two samples gave 139 and 397 µs a query, with different profiles. The smallest cluster is three servers, and eight cores of load.

- With 19 minutes of 4 x stored on all twelve tiles, which parts of a search, and of the rest of a node, cost most?

## The profile

Three virtual EPYCs of family 26 ran 4 x with 15 minutes stored, on 7.2 to 8.7 of their 12 cores. The p99 of each 10 s was 31 to 48 ms while the hosts were calm, and 53 to 121 while one took a core. It is one run, of e818a358 with the change below.

| share of all CPU time | |
| --- | --- |
| **searches** | **29%** |
| slabs: scanning the leaves on the edge; waiting for their first lines | 5; 3 |
| slabs: ends, whole cells and extremes | 9 |
| slabs of side runs, which hold 1% of the rows | 4.7 |
| waiting rows; side tails; heads | 1.8; 1.5; 1.3 |
| **folding,** a third of it numbering sensors | **19%** |
| **clients' sockets,** a quarter of it parsing rows | **15%** |
| applying; the main loop; checkpoints; the collector | 11; 9; 5; 5 |

No method has 5%, and these newer processors were no quicker than the older ones: the time is the wait for memory.

## What each change gains

| ns a row, in the cache, with AVX2 on a busy machine | before | after |
| --- | --- | --- |
| **the total of a tail's marked rows,** a word at a time in place of a loop that passed over empty words in its step | 3.3 to 4.1 | 0.6 to 0.9 |
| **marking a tail's rows** with two unsigned comparisons in place of four | 0.35 to 0.40 | 0.17 to 0.28 |

The old loop was [written for the rules on vectors](vectors-on-the-heap.md#what-was-done), and had taken 0.33 ns with every other word empty. It is ten times slower when the compiler has never seen an empty one, as around a city or a crowd. Masks from a word and masked additions were not the cause: each alone took 0.8 to 0.9.
In one run of `StoreBench` that loop was a tenth of all searching, and in another, on other tiles, a seventieth. Side by side in the second, the two changes took a query from 171 to 167 µs.

## Not built

| option | gain, by arithmetic from the profile |
| --- | --- |
| a head for the side tail, and one for the waiting rows | 2% of a node, less 1% for filling them on every replica |
| merging side runs in twos, so that a window meets 2.5 and not 3.75 | 1.5%, less the further merges |
| an edge's loop with no high sums and no test of ranks | a fifth of 5% |

**A wrong guess:** the first sample said that tails were a third of a search, and I had designed an index for them. On the real node they are an eighth.

## Before and after, on one node

`experiments/store/directions` ran e818a358 and e60ce1ed alternately, three times each, on four cores of a busy machine. The builds differ by other changes too. All 504 checked answers were exact.

| µs of searching a query | before | after |
| --- | --- | --- |
| the plain mix | 191, 198, 200 | 170, 187, 181 |
| with a `where`, in its second step | 492, 540, 472 | 539, 504, 500 |
