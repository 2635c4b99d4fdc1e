# One walk for every question

## The problem

In 0.4.1 a question was written once for each structure that holds rows.

| | tails | runs and segments | heads | slabs |
| --- | --- | --- | --- | --- |
| grids | `TailScan` | `LeafScan` | `PartSquares` | `GridSearch`, `SquareScans` |
| regions | `RowSelector` | `Selector` | `RegionSearch` | `RegionSearch`, `EdgeRows` |
| ranges of values | `RowSelector` | `Selector`, `Matches` | `HeadSearch` | `Sought`, `RangeTotals` |

Kept pieces tested values a fifth time. Packed slabs and side runs would add columns to that table, and tags, distinct sensors and
percentiles would add rows. A review of the design counted eleven classes that a new filter would touch. In seven more places, forgetting
it would give a wrong answer in silence: three caches built their keys from the filter's fields, and the hot index took any
question that it did not know to be beyond it.

A prototype on one packed slab had shown that a question takes 35 to 55 lines, if a walk offers it either a cell's totals or a chunk of
columns with a mark for each row. It had no heads, tails or segments, and no grids or regions.

## The design

[Storage](../docs/contributing/storage.md#the-walk) describes it. These were the choices.

| choice | taken | the other way, and why not |
| --- | --- | --- |
| who descends | the structure, which calls `enter` and `scan` | one descent over an interface of trees, as in Lucene. Segments go down all their trees level by level to fetch blocks together, and slabs compare 64 leaves in four vectors. Not built |
| what a chunk is | five operations on the structure's own encoding | unpacked arrays for all, as in the prototype. A segment's leaf is tested and summed in its planes, 512 rows to an instruction, and would have to be transposed. Not built |
| a slab's covered cells and leaves | they wait, and those of one bucket go through the plain box's search together | the leaves' own tables, as in 0.4.1, which fetched up to 256 lines of extremes for each crossed cell. The plain search seeks extremes only where they could win |
| dividing rows among buckets | marks for few buckets, an offset for each row for many | labels alone, as the slabs had. Those need coordinates unpacked |
| opting in | by type and by columns. A fast path is handed a `PlainBox` or a `ValueRange` or nothing, and a copy of rows names the columns that it has | a test such as `isPlain()` in each structure, which is what had to be remembered before |

## What each step gave

Both builds ran `RegionBench` on the same rows and queries, two tiles of twelve, each in its own JVM. They took turns on one core of a busy machine, and
the figures are medians of 7 to 10 ratios of CPU time, new to old. Two runs of the same code differed by up to 0.1, so read only large steps. Every run's digest of answers was equal.

| from the hot index | `min_value`: all; new boxes; series | grids | pieces | one minute of pieces |
| --- | --- | --- | --- | --- |
| the first form: `keepBetween` on marks, in vectors | 1.25; 1.33; 1.34 | 1.19 | 1.24 | 1.30 |
| 32 shorts to a vector in place of 16 | 1.10; 1.32; 1.28 | 1.16 | 1.30 | 1.21 |
| marks in plain loops | 1.09; 1.26; 1.52 | 1.13 | 1.32 | 1.16 |
| marks in vectors again; a range of values gets a fast path | 1.04; 1.29; 1.25 | 1.25 | 1.24 | 1.42 |
| plain loops, one for three operations; totals without branches; a cell in over four squares has its leaves read | 0.90; 1.15; 1.22 | 1.24 | 1.36 | 1.10 |
| shorts are reduced as pairs in ints | | 1.28 | 1.25 | 1.14 |
| `markBelow`, which only writes; a cell's intervals are worked out once | 0.88; 1.11; 1.10 | 1.07 | 1.18 | 0.94 |
| no reference is stored for each chunk | 0.80; 0.96; 0.97 | 1.16 | 0.99 | 1.04 |

Polygons were at 0.74 and corridors at 0.85 from the first form on, and read 0.6 and 0.9 as many rows. Repeated ranges of values gain because the cache of
whole groups of bins, which served only regions, now serves any filter.

From segments, grids cost 0.73 and pieces 0.45, since each line is now compared once and coordinates are unpacked in vectors. Plain boxes cost 1.06 and polygons 1.11 while a
waiting cell was located three times, and 1.04 and 0.94 once a batch kept what the walk had found.

Roads over segments cost 1.1 to 1.3 until a slab's totals were recalled before its regions were judged, and a tail's unmarked rows were skipped; then 0.94. Taking a plain box's
covered cells without entering them gave 1.06 for 1.10, which is within the noise.

## The result

Against 0.4.1 on a quiet AMD EPYC of 32 cores, alternately, three runs each. The tuning above was on an Intel Xeon. `RegionBench` ran three tiles of twelve with windows of ten minutes, and
`-DhotBytes=0` for segments. The last row is `StoreBench` on one tile. Figures are mean µs of CPU, and ms for the last of five rounds of districts and roads. All digests were equal.

| | 0.4.1 | the walk | ratio of medians |
| --- | --- | --- | --- |
| hot: boxes | 167; 150; 161 | 157; 153; 185 | 0.98 |
| polygons | 843; 745; 796 | 638; 602; 629 | 0.79 |
| corridors | 721; 723; 726 | 659; 674; 848 | 0.93 |
| `min_value` | 585; 558; 582 | 483; 502; 526 | 0.86 |
| its new boxes | 336; 326; 340 | 365; 369; 400 | 1.10 |
| its series | 1,644; 1,592; 1,641 | 1,765; 1,916; 1,880 | 1.15 |
| districts | 27; 20; 21 | 17; 17; 24 | 0.81 |
| roads | 1,167; 1,155; 1,282 | 1,138; 1,269; 1,230 | 1.05 |
| grids | 2,156; 2,285; 2,096 | 2,432; 2,376; 2,523 | 1.13 |
| pieces that are not kept | 23,501; 22,340; 22,246 | 27,253; 27,275; 30,916 | 1.22 |
| one minute of those | 7,802; 7,682; 7,701 | 8,662; 8,563; 9,211 | 1.12 |
| segments: boxes | 411; 443; 423 | 484; 508; 675 | 1.20 |
| polygons | 4,910; 3,458; 3,409 | 2,859; 2,925; 2,988 | 0.85 |
| corridors | 2,559; 2,596; 2,656 | 2,629; 2,567; 2,680 | 1.01 |
| `min_value` | 494; 518; 509 | 593; 601; 625 | 1.18 |
| districts | 75; 76; 76 | 94; 148; 87 | 1.24 |
| roads | 2,860; 3,225; 3,587 | 2,971; 3,421; 3,624 | 1.06 |
| grids | 9,591; 9,491; 10,136 | 6,887; 7,085; 8,233 | 0.74 |
| pieces | 184,640; 161,953; 170,452 | 101,290; 102,299; 103,967 | 0.60 |
| boxes over 30 minutes | 445; 429; 444 | 411; 421; 507 | 0.95 |

**The aim that nothing gets slower was missed.** Heat maps from the hot index cost 12 to 22% more, and boxes and ranges of values over ten minutes of segments about 20% more. The likely cause is what each chunk costs:
marks are combined in plain loops between vector loops, and totals are decoded for each square of each chunk. That was not profiled on the EPYC. Two things are left to try: `Marks.combine` in vectors for long chunks,
and the packed slabs' leaves, which make a quarter as many chunks.

## Wrong guesses

- **That the vector loops were the cost.** Three steps went into them for little. A count then showed that 60 to 70% of a heat map's chunks have under 256 rows, since
  a window meets young and cut-off slabs too. What is done once for each chunk mattered more than what is done for each row.
- **That wider vectors of shorts would halve the sums.** Reducing a vector of shorts to its least and greatest lane took most of that loop's samples.
- **That a range of values needed no path of its own.** Testing and adding in two passes, with marks for each of a series' 19 spans, cost 1.3 to 1.5 times one fused scan.
- **That it would be less code.** It is about 470 lines more, or 120 without imports, comments and blank lines. Twelve classes of searches went, but the layer that replaces them can do what they could not: take a visitor or a
  condition that it has never heard of. Each encoding also keeps its own loops, and the two caches of ranges stay, for their speed.
  One chunk for heads and slabs would save about 110 lines more, and was left for the packed slabs, which replace one of the two.

The new keys exposed an old weakness. The table of keys asked for lately had one way, so two keys of one question that shared a slot displaced each other for ever, and neither was
remembered. A test with a tiny cache met that. The table now has two ways.

## For whoever builds the next structure

**Packed slabs.**

- `SlabChunk` is the only class of the walk that reads stripes. Rewrite `markBelow`, `addMarked`, `read` and `readPlaces` for packed bits, or unpack into an `ArrayChunk` at first.
  That holds values as longs, so it adds half as many to a vector.
- `LeafRanks` turns the edges of spans into ranks, and is all that the walk knows of a slab's times. If a slab can give exact times, add `TIME` to `HotVersion.COLUMNS`.
  Once slabs are the only copy of their rows there is nothing to fall back on, so they must then give every column.
- `CoveredCells` needs the plain search to take any set of cells and leaves (`MetCells.addWhole`, `addLeaf`). At a window's ends, `BinScan` picks those leaves' rows by the leaf's number.
- `RangeSearch` reads values by time and by leaf through `RowScans.rowsBetween`. Returning false from `addMatching` is always right, so it can be ported last.
- A chunk has 4,096 rows at most, less its alignment, and `LeafChunks` cuts longer leaves. Leaves of 4,000 rows will often be cut, and a region then surveys its edges twice. `RowChunk.MOST_ROWS` may be raised,
  but a segment's greatest leaf must stay at 4,096.
- Larger leaves make the cost for each chunk matter less, but meet more squares. Tune `prefersMarks` and `SlabWalk.MOST_SQUARES` again.
- Whatever waits in a thread's scratch must be cleared in `SearchScratch.end`, since a search may be broken off.

**Side runs** of ordinary cells need nothing new: they are parts for `Search`.

**Tags** are a `Column`, a field of `Selection`, and a `Condition` made in `RowFilter.of`, which does not compile until that is done. Overviews, timelines, tails' cells and the hot index then
decline until they name the column. Give every cell bounds on the new column, or `keepBetween` will take them for 0. A condition for each region is not provided for: conditions are applied once, before the regions, in `ChunkScan`.

**Percentiles and distinct sensors** are each a `Visitor`, chosen in `Version.packed`. `WalkTest.Complements` is a whole one in 22 lines. To take cells whole, give `Cell` a method that returns false, as `addTotals` does, and
override it where a structure has the summary. A sensor is no number, so chunks need a way to give codes and their dictionary. Kept pieces and the caches hold totals only.

Not measured: old hours, exports, kept pieces, AVX2, what a search allocates, and several searching threads.
