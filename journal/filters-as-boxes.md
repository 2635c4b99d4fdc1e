# Filters as boxes

## The problem

A router asks nearly every question with a direction. In 0.5.1 a `where` on every query cost 28 times the plain mix's CPU in the largest city: 7.2 ms against 0.26. No cell had totals by tag, so every row in the box was read, in up to
six passes, and a series remembered nothing. The aim was four times, with 1 x held.

**Roofline.** The box's edge must be read whatever is kept: 36 bits a row with tags, against 25. So the floor is about 1.45 times the plain search, if all the rest costs what it does there.

Unless it says otherwise, a figure is mean µs of search from `RegionBench -Dtags=true -Dsample=6 -DfirstTile=3`: two of twelve tiles at 1 x, scaled up. The machine was a busy EPYC with AVX2, where equal runs differ by 20%.
A street is asked about along any bearing, and a larger box along one of eight. Half of the queries name a class too. So there are 24 filters for large boxes, and 1,080 for streets. All builds gave equal digests.

## The design

The study's prototype added totals for each leaf to the general walk, beside those of value ranges. That took the mix from 9.5 to 4.2 ms, and a series only from 136 to 92. We did not port it, because the plain box's
speed comes mostly from its **plan**: intervals, saved boxes that remember each bin, and the shorter side of a cut bin. None of that depends on which rows count. Only the step below it does, which turns met cells and intervals into totals.

So a **quick filter**, which is a range of values and a set of tags, now takes the plain plan. A saved box is keyed by its place and its filter. `FilterSearch` is the other form of that one step, and regions and grids
reach it through the same `CoveredCells` as they reach the plain one. `RangeSearch` and `RangeTotals` are gone.

| rows | come from |
| --- | --- |
| of a covered cell's whole bins | totals of that filter for each bin and group, made on first use |
| of such a cell at a window's end | the bins' copy by time, which now has tags |
| of covered leaves in a crossed cell | totals for each block of four leaves and each group. The rest is read |
| on the edge | one pass that tests the coordinate, the tags and the value |

Learning reads just the rows that a scan would, so a filter that comes once loses nothing.

| 10,000 queries after 10,000, so totals are still being learned | 0.5.1's design | first build |
| --- | --- | --- |
| plain | 156 | 172, with the same code |
| `where` | 2,219 | 893 |
| its saved boxes; series; regions of 100 km and more | 1,314; 5,725; 106,562 | 325; 3,260; 28,121 |
| any of 360 arcs for every box | 1,809 | 1,141 |
| polygons with `where`; grids | 1,885; 2,940 | 1,246; 2,079 |
| `min_value`; its polygons; its grids | 335; 729; 2,597 | 417; 827; 1,542 |

After 50,000 queries, `where` took 481 and `min_value` 336, where the plain mix took about 190.

## What each part gains

| change | gain by itself |
| --- | --- |
| no totals for leaves, blocks of 4, of 1 | 632, 481 and 509 µs; 215,000, 160,000 and 146,000 rows read. An earlier run gave 523, 573 and 464 for none, 8 and 2, so the rows are the better guide. Blocks of 4 take a quarter of single leaves' heap |
| testing tags in shorts, by ranges, where no coordinate is read | 0.44 ns a row for 1.0 |
| fetching only the start of each column ahead | a tenth; see [the plain box](the-start-of-each-column.md) |

**A wrong guess.** We expected a table of bits, looked up by permutations, to cost no more than ranges, and it takes any set of tags. With AVX2 it takes 1.0 ns a row against 0.33 for a range of values, and the first build made
`min_value` slower for new boxes: 544 against 430. It stays for the edge, which needs ints anyway, and for filters that fail over two ranges of angles or of combinations.

**Not built:** totals by sector and class that no filter has to learn. They serve only arcs that end on a sector's edge, and every tagged dataset would pay for them on each write. A bit for each row and filter in place of tags by time
would need no new format, but the window's end passes through every bin, so ten filters would take more memory than the tags do.

## What the columns cost

| | memory | disk | a written row |
| --- | --- | --- | --- |
| no tags | 8.13 bytes a row | one byte more for each bin | the same |
| a heading and a class, by leaf, as in 0.5.1 | 9.55 | | |
| also by time | 10.92 | 1.4 bytes more, in slab files only | folding took 313 ns for 285, which is within the noise |

A tagged fleet so needs a third more of the hot index than a plain one. At 4 x, 19 minutes are 20 GB, and three nodes of 13g have 26.

Bins of older files have no tags by time. A cell that meets one is read by leaf, as a crossed cell is, so nothing is rewritten.

## The account

Ranges of values had three sets of totals for each slab, and counted as the slab's own heap. With 24 filters that would thrash, and with room for all of them the totals would make a node drop bins.
Now one `FilterCache` serves the node. It is sure of a sixteenth of the hot index's heap, and takes up to a quarter while that is spare. At the limit a search keeps nothing more, and each second the least recently used eighth goes.
We chose that over evicting at once, which would turn a flood of filters into garbage at the speed of the scans. An entry has 16 bytes, so a cell takes 2.3 KB for a filter, and its blocks 4 KB.

## Against the release before

`experiments/store/directions` ran 08a80a8b and dda4d059 in turn, three times, on one node of four cores of a quiet EPYC. Other nodes were busy on its other cores. It has 250,000 cars in two cities, 12 minutes stored, and 500 queries a second.
The later build still had [a kernel that boxed a vector](the-start-of-each-column.md#tried-and-left), so its figures are probably too high. They were not taken again.

| | before | after |
| --- | --- | --- |
| the plain mix, µs of search | 221, 204, 184 | 213, 184, 185 |
| with `where`, its first 8 s | 4,610, 4,140, 3,480 | 898, 767, 762 |
| its next 8 s | 3,020, 3,110, 2,620 | 591, 554, 615 |
| that, over the plain mix | 13.7, 15.2, 14.2 | **2.8, 3.0, 3.3** |
| its p99, ms | 48, 49, 40 | 13, 11, 12 |
| 50,000 roads with headings, ms: the first request | 2,780, 2,050, 2,170 | 1,030, 978, 982 |
| the second | 1,230, 1,370, 968 | 773, 664, 867 |

All 542 answers that were checked were exact. So the aim of four times is met from the ninth second of new filters, and about reached in their first eight.

## On three nodes

`bench --where --cores 0-3,4-7,8-11 --memory 13g`, at 1 x with 19 minutes stored, on a quiet EPYC, before the last change above and those for roads. Three runs had 315 s each.

| run | queries' p99; p99.9 | acknowledgements' p99 | search | cores |
| --- | --- | --- | --- | --- |
| 1 | Its host was busy, and the time ran out after the warm-up, which missed p99.9 with 283 ms | | | |
| 2 | 21.5; 42 ms | 50 ms | 684 µs | 3.7 |
| 3 | 20.4; 37 ms | 59 ms | 647 µs | 3.5 |

Both steps of 45 s were held. The time limit cut off the oracle in all three, so those runs show speed only. A run of one node at 0.2 x had 949 exact answers and none wrong.

## 50,000 roads

A road is narrower than a leaf, so no totals help. In the two runs above, five requests took 1.1 to 1.7 s beside 1 x, and one of their five steps missed p99 with 63 ms. The profile showed 39% of the search in the test of
chords, which ran on whole strips of 64 rows where the road's bounds had left a few, and 11% in three passes over the tags for each road.

| change | gain |
| --- | --- |
| unpack a leaf's tags once, test them in one pass, and do so before the shape | 11.5% of the search to 7.2 of a smaller whole |
| gather the rows that are left, if they fill half as many strips, before any shape is tested | chords from 39% to 6, and 6 for gathering |
| both | 2,750 ms to 1,800 |
| hash each road's filter once, with no streams | that was 11% of a node's work for the request; not timed by itself |

What is left is flat: bounds 12%, trigonometry for each leaf 13%, adding up 9%. Parsing and printing take about 0.2 s on one thread each.

## Tags in overviews: left out

`experiments/store/tags-in-overviews.patch` gives an old hour's overview its tags. `OldHourBench -Dtags=true` on one tile's 59 million rows, in ms for 30,000 queries of the whole hour, first cold and then warm:

| | bytes a row | streets | districts | cities | regions |
| --- | --- | --- | --- | --- | --- |
| without | 13.03 | 395; 373 | 850; 740 | 1,469; 732 | 1,000; 107 |
| with | 14.41 | 284; 207 | 687; 393 | 2,369; 580 | 1,827; 430 |

Small boxes gain up to 1.9 times, and large ones lose at first, since a filter's totals are then learned for both the slices and the overview. A week by 15 minutes cannot use an overview at all. The price is a tenth more disk for all
of a tagged dataset's history, which is most of its bill. Use the patch if history by direction becomes a main load.

## Checks

`SlabOracle` asks six recurring filters of every feed, in memory, in parts, in joined files and in files of format 1, with a large cache and a tiny one. `TagsUnderFaultsTest` learns totals in 24 of 25 seeds, and asserts that it does.
`sim/planted-bugs/walk.txt` has four bugs for this work, and all are caught.

In 100 s of `chaos`, two nodes each made about 1,900 sets of totals, and 643 answers with a filter on tags equalled the oracle's. No promise of safety broke. The checks that queries and writes go on did, on a machine with five times as many busy threads as cores.
