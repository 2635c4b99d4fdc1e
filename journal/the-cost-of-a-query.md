# The cost of a query

40,000 queries a second beside the feed of 1 x leave about 230 µs for each on twelve cores, and 15,000 in the crowd about 560. **Neither rate was run.**
All figures are single runs on four cores of a busy Intel Xeon. Builds that ran side by side differ by 10 to 20% by chance.

## A real node

One node, with `bench --nodes 1 --memory 13g --scale 1 --cities 6 --preload 7m --queries 2700`. That gives about the density and the queries of one node at 4 x.
It has [slabs for runs](slabs-for-runs.md) and [shared rounds](sharing-a-round.md), and no peers. Two steps held, at p99 19 and 12 ms, with 52 checked answers exact. The cold 40 s before them did not: 859 queries timed out.

| µs of the client loops' CPU a query | |
| --- | --- |
| scanning the leaves on the box's edge | 73 |
| the rest of the slabs: ends, whole cells, extremes | 45 |
| slabs of runs | 24 |
| waiting rows and side tails | 26 |
| heads | 10 |
| **the search in all** | **184** |
| reading and parsing the request; printing; sending; waiting on the sockets | about 25; 7; 21; 10 |

The edge is near its roofline. A row there is 3.2 bytes, which one core fetches in 0.37 ns, and the loop takes 0.34 more.

## Tried

The first four ran alone, on scans of 2,500 rows at random places in 3 GiB.

| change | result | |
| --- | --- | --- |
| fetch nothing ahead, or only each column's first 512 bytes | 0.63 and 0.61 ns a row against 0.70. Scans of 600 rows took 1.11 and 1.15 against 0.95 | left |
| touch the next scan's lines inside the loop | 0.67, and 1.19 for the short ones | left |
| drop the loop's test of ranks and its high sums, to see their cost | 0.65 | left |
| 32 lanes of shorts (`experiments/store/scan-in-shorts.patch`) | 0.64 against 0.76, and no gain with AVX2. It serves only coordinates of up to 16 bits, so about 4% of a search | left |
| two unsigned comparisons in place of four, for tails | 1 µs less for 16,384 rows | left |
| twice the leaves again in a dense slab | the crowd scanned 187,000 rows for 222,000, in the same 320 µs, and took 10.13 bytes a row for 9.87 | left |
| add up a tail's marked rows in vectors, if they are over one in 16 | tails fell from 18% of the crowd's search to 8%, and it from 378 to 357 µs | **kept** |

We guessed that overlapping the fetch with the loop would hide most of the shorter one. Java has no prefetch instruction, and a load that misses holds up the instructions behind it, so it hid a quarter at best.

## Against 0.4.1

Mean µs of search at 1 x, with equal digests. The first two are from `StoreBench` on seeds that nothing was tuned on, and the others from `RegionBench` on one tile.

| | 0.4.1 | now |
| --- | --- | --- |
| Kestrel | 110 | 130 |
| the crowd | 428 | 357 |
| polygons; circles; corridors | 722; 563; 549 | 730; 484; 564 |
| `min_value` | 431 | 321 |
| grids; pieces that are not kept | 1,357; 23,472 | 1,502; 24,566 |
| 50,000 roads, in samples of a profile | 2,139 | 2,259 |

So boxes and heat maps are still slower than in 0.4.1: a box scans 73,000 rows where it scanned 40,000, which is the price of [the larger leaves](packing-the-index.md).
Roads first looked 1.3 times as slow, but the benchmark's own sorting is half of that time, and a longer run did not repeat it. Long windows were not timed.

The crowd gains only 1.2 times, where the target needs 2.3. Edges are 43% of its search. The study's thin strips took a further 30% off, for 6.4 bytes a row, and were not built.

## Other fleets

Three drawn fleets at 2.5 x took 459, 620 and 1,317 µs in one tile of twelve. Their heat maps, under 1% of the queries, took about half of that, at 33 to 76 ms each.
With every row up to 15 s late, 1.6% of the rows went to side runs, and plain boxes spent 4% of all searching in the head.

With 200 datasets at 0.25 x, a search took 62 to 67 µs, and 5% of a node's CPU. Pinning every replica for each round took 4%. The rest is the write path's, and 800 datasets were not run.
