# Regions and ranges of values

A dispatcher asks about districts, roads and moving cars, and a rectangle of all readings answers none of those. The
targets were 2,000 polygons, circles, corridors or filtered boxes a second at a p99 of 50 ms, 200 districts in 100 ms,
and 50,000 road segments in 2 s. The aim was twice a box's cost, and it was not reached: they cost three to five times.

## Geometry

A region answers two quick questions, whether it covers or misses a cell and which of a leaf's rows it holds. Both decide
only what is certain, with a stated margin, and leave the rest to one exact test of a point. So a reading falls on the same
side whichever tree holds it, on any machine. That test is JTS's ray counter for a ring, and uses `StrictMath` for the rest.

- **Rings.** A tree holds the bounds of runs of edges. A run that lies east of a cell is crossed just as its chord is, so a
  cell costs the logarithm of the corners. JTS's own indexed locator tests one point at a time, so it could not serve rows.
- **Circles and corridors** are one class, which measures straight through space. Poles and the antimeridian then need no
  case of their own. A leg that is straight in degrees is halved until its chords stray by a five thousandth of the radius.
- **Not built:** buffering a corridor into a polygon. A round end needs 36 corners to be true to a thousandth, and corners
  in 1e-7 degree miss that below a radius of 10 m.

## Where they are searched

`experiments/store/RegionBench` ran Kestrel's mix on every fourth of twelve tiles and scaled the cost up, on a machine with
a load of 60 to 90. Equal work varied by a factor of 1.7 between runs, so compare only large differences. Each row adds to
the one above. All rows from the third on gave the same digest of answers as a run with no hot index.

| mean µs of CPU | box | polygon | circle | corridor | `min_value=3` | 200 districts, ms: first, later | 50,000 roads, ms: first |
| --- | --- | --- | --- | --- | --- | --- | --- |
| segments, and tails scanned with vectors | 2,270 | 5,940 | 2,940 | 4,750 | 3,000 | 204, 37 | 7,200 |
| a tail that is often scanned gets cells | 2,050 | 2,090 | 1,090 | 1,670 | 450 | 298, 51 | 4,400 |
| new regions from the hot index, repeated ones from segments | 181 | 1,400 | 980 | 720 | 660 | 44, 48 | 990 |
| a leaf is tested once for all of a series; only popular regions go to segments | 125 | 1,040 | 820 | 650 | 760 | 111, 71 | 1,630 |
| **all regions from the hot index, which remembers repeated ones** | 212 | 960 | 850 | 600 | 910 | 42, 20 | 1,010 |

The first two rows have no hot index for boxes either.

- **Tails.** They hold up to a million rows a tile, and scanning them was most of every query. Building cells for all of
  them would bring back the cost that the hot index removed. So a tail is built once scans have cost as much as that does.
- **A wrong guess:** that a repeated region is best served by the segments' remembered slabs. A saved polygon cost 1,130 µs
  there, and a new one 660 in the hot index, because the window's first slab and the tails remain. Sending only the most
  popular ones there did not help. What the hot index remembers halves the districts, but few of the mix's saved regions
  come three times in the half minute that an entry lasts.
- **Filters.** Nearly every cell holds a parked car, so no cell's own summary serves `min_value=3`. Summaries of the
  matching rows are worked out on first use and shared by all places. The hot index has them for cells, [below](#ranges-of-values-in-the-hot-index).
- **What is left** in the hot index is flat: unpacking 10%, the rows' tests 12%, a cell's sines and cosines 8%, and waiting for memory.

## On a cluster

Three nodes of four cores took the full feed, in two runs of six and eight seconds a load. Other work kept the machine at a
load of 50 to 80, so the nodes got about half of their cores, and the plain boxes' p99 was several times its usual one. Less
than the window's ten minutes was stored. Of 189 checked answers, 180 were exact and the others within bounds.

| p50 / p99, ms | seed 7, five minutes stored | seed 11, seven minutes |
| --- | --- | --- |
| boxes, 2,000 a second | 8 / 63 | 5 / 37 |
| polygons, the first regions that the nodes were asked for | 25 / 1,130 | 6 / 48 |
| circles | 6 / 42 | 7 / 64 |
| corridors | 13 / 103 | 6 / 67 |
| `min_value=3` | 6 / 150 | 4 / 36 |
| 200 districts, each second: median, worst | 62, 128 | 83, 146 |
| 50,000 roads, once | 980 | 1,200 |
| the boxes beside those roads | 2 / 33 | 2 / 29 |

So the roads' target held, the districts' held at the median, and those runs did not show a p99 of 50 ms.
Before the warm-up sent regions, and before the hot index, the first polygons took 2 s at the median.

**Memory.** A request first leased five times its text. Half a million points in one `MultiPoint` are 12 MB of text and
hundreds once prepared, and they ended a node of 512 MiB. The lease now counts corners and pieces as they are read. The
replicas prepare their own copies, for all gateways at once, so each also counts those, and turns away what does not fit.

## Ranges of values in the hot index

A box with a range of values is searched as a grid of one square. Each cell's matching rows are added up by bin on first use, and
leaves are scanned. With `min_value=3` on Kestrel's mix, in µs of CPU. The builds of each pair ran in turns in one process.

| | all | new box | new series | saved box |
| --- | --- | --- | --- | --- |
| segments and tails | 339 | 629 | 1,505 | 128 |
| **the hot index** | 290 | 345 | 875 | 205 |
| the same, at a quieter time | 173 | 210 | 601 | 121 |
| with repeated boxes remembered as regions are; not kept | 156 | 215 | 595 | 93 |

So the mean gained little. New boxes gained, repeated ones lost, and tails no longer need cells built for filters. On a third machine a filter
cost 335 and a polygon 417, where a plain box cost 70. A third of the filter is scanning covered leaves, whose totals would take 260 MB a node for each range.
[The cluster's figures](figures-of-0.4.1.md#a-dispatchers-other-questions) now show a p99 under 50 ms for every kind. The aim of twice a box's cost is still missed.

## Checking

An answer near a round edge has no one right value, and each checker treats that in its own way. The property tests take
the side that the region picks for the point alone, which also checks that it is always the same. The simulation passes
over a bucket with such a reading. `chaos` lays round regions only where no row can be near their edge, and `bench` tries
each such reading in and out.
