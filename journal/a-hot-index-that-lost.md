# A hot index that lost

**Neither form is in the product.** Both are exact, and both are too slow. Commits c6999d9 and dba5cb0 hold them, in
the package `hot`, with their tests. [The next try](the-hot-index.md) took the prototype's layout and their shell.

## The problem

In 0.3.1 a box's edge meets every slab of the window, and a row is built into a tree about four times. The goal is a
search at a third of the cost. A prototype outside the product had reached that. It uses `Unsafe` and AVX-512, and leaves
out disorder, restarts and a bound on memory. The question was whether a much plainer layout would do as well.

All figures are CPU time on a shared 32-core AMD EPYC virtual machine that was busy with other work. One program varied
from 182 to 239 µs between runs, so only pairs that ran at the same time are compared.

## The roofline

| one core, 4 GiB in huge pages | ns |
| --- | --- |
| a miss that nothing overlaps | 224 |
| a line, when 48 runs of 1, 4, 16 or 64 lines are fetched together | 21, 13, 10, 7 |

A stream is only three times cheaper than scattered lines, and one miss that waits costs twenty that overlap. So a
search costs about 14 ns for each line, plus 224 for each miss that depends on another. A third of the store's 237 µs
allows about 3,500 lines, with the rest for such misses and for arithmetic. Bandwidth with all cores busy was not measured.

| on Kestrel's mix, two tiles of twelve, in one run | µs | lines | new box | new series | saved box | saved series | ns a row |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the store of 0.3.1 | 237 | 10,100 | 425 | 1,150 | 55 | 766 | 1,000 |
| the prototype | 70 | 2,300 | 102 | 343 | 28 | 211 | 433 |
| the first form, beside them | 149 | about 6,000 listed, some twice | 197 | 1,008 | 49 | 510 | about 800 |

## The design

A slab has 16,384 leaves, drawn in advance, and up to 256 bins of about 65,000 rows. A row is held by leaf, in pages of
16-bit coordinates and values, and by bin, with its time and value. A table for each bin has running counts and sums.
Nothing is merged or sorted by time. Unlike the prototype, a bin's rows are in order of leaf, so a window's end scans
all of the bin's rows that lie in the box.

The index is only a cache. A checkpoint builds tails straight into a segment, so there is no new file format, a restart
answers at once, and exports, heat maps and repeats stay with the store.

## What each step gained

| step | the mix, µs | note |
| --- | --- | --- |
| first version, in an array type for each width | 167 | the store took 182 in that setting |
| lines listed and fetched in one loop, and a saved box's totals for each bin | 156 | these two were not timed apart |
| one tight loop for a bin's inside | 138 | |
| pages of 256 rows and slabs of 256 bins, in place of 128 | 147 | no gain within the noise |
| the second form: one type of array, aligned to lines and to the collector's regions | 136 to 174 | no gain |

| the second form, against 0.3.1 at the same time | 0.3.1, µs | this | times cheaper |
| --- | --- | --- | --- |
| Kestrel, seeds 1 to 4 | 239, 257, 200, 216 | 136, 323, 188, 118 | 1.8, **0.8**, 1.1, 1.8 |
| the crowd | 1,520 | 592 | 2.6 |
| a drawn fleet: rising values, all rows up to 11 s late, 1% heat maps | 854 | 1,290 | **0.7** |

The digests of all answers were equal in every pair. Folding and sealing took 460 ns a row against 640, of which the
index was about 290 in the first form. Segments took 13.6 bytes a row against 11.4, since none is compacted in its first hour.

Three nodes of four cores with `--memory 13g` held 12,300 queries a second in one run, with 356 answers checked and
none wrong. That is within 0.3.1's range. The index took 8.5 GB of an 11 GB heap, and the collector stopped one node 16
times for a full collection.

## Wrong guesses

- **"A sequential scan is nearly free."** The design rests on it. A window's end read 5,400 rows inside the box on
  average, and the copy by bin made 57% of all listed lines. The prototype's order by time, with totals for each step of 256 ms, is needed.
- **"A series is nineteen short windows."** Each span then fetches its own tables and scans its own bins, and series
  take 45% of the time. The prototype handles all of a cell's edges in one pass.
- **"Alignment and indirection are the gap."** The second form removed both, and gained nothing that could be measured.
- **"Heat maps can stay with the store."** Without runs they scan up to 30 s of tails row by row, and doubled.
- **"The heap can hold it."** Versions pinned by the collector need no epochs, but leave it too little room. An index
  of this size belongs outside the heap.
- Why seed 2 and the drawn fleet's plain boxes were slower than the store was not found.

## What is worth keeping

These parts passed brute-force tests with nine awkward feeds, pinned versions and restarts, and the simulation with tiny
thresholds (157 seeds).

| part | idea |
| --- | --- |
| `RecentRows` | No lag is set and no clock is read. A bin closes when the 4th percentile of the latest rows' times has passed it |
| `Layer`, `Coverage` | Late rows go to a second layer of the same class, and then to strays. Each slab's bins, depth and value code are chosen from its first rows, and it ends early when a bin is four times as full or as crowded |
| `Rebuild` | After a restart the index begins at the present, and reaches back from the segments as far as queries ask. It must never reach back over what it has dropped, or the late rows that remain come twice |
| `HotMemory`, `HotIndex` | One bound for the node. A quiet tile, or rows in no order, get no index |
| `LiveFeed`, `HotIndexTest` | The feeds found two bugs: a rebuild that crawled through empty time, and addresses that wrapped in a head of many small chunks |
