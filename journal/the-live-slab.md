# The live slab

## The problem

Rows arrive 170 at a time in each of a dozen tiles, must be in cells within a quarter of a second, and
are read through versions that never change. All that is done to a row must fit in about a microsecond.

## Merged runs against cells that grow in place

`LiveSlabBench`, in `experiments/store` at a384e3c, feeds 30 s of Kestrel rows to both, and asks new boxes over just
those rows. Three rounds, on a busy machine, with the store of b15d70e:

| | ns a row | µs a query |
| --- | --- | --- |
| immutable runs, merged | 508, 392, 340 | 82, 79, 80 |
| one tree that splits in place | 1,184, 1,255, 1,357 | 42, 43, 45 |

The tree in place is flattered: it keeps no versions, no sensor text and no exact set (it let 0.05% of
rows through twice). Its scan is scalar, which counts against it. It answers twice as fast, being one
tree and not a dozen, but each row misses the cache on the way down and in five columns of its leaf.
That alone is the whole budget for 3 million rows a second on four cores. Runs won. They also need no
second format, since a segment is a run in a file, and their totals can be remembered.

## The fold interval

Side by side, as in [the window's ends](the-windows-ends.md), with tails closed by size alone:

| tail rows (interval), runs to a merge | builds of a row | background ns a row | µs a query |
| --- | --- | --- | --- |
| 2,048 (60 ms), 16 | 4.7 | 694 | 339 |
| 8,192 (250 ms), 6 | 4.7 | 702 | 371 |
| **8,192 (250 ms), 16** | 3.8 | 623 | 389 |
| 32,768 (1 s), 16 | 3.5 | 569 | 304 |

Queries do not tell these apart: the third row gave 306 in another round. So the interval is the longest
that the merge lag allows. Tails close by time, and their limit in rows is high, so that a bulk load
makes large runs at once and skips the merge in memory.

## What a build cost

The first store (4b3a919) took 1,360 ns a row in the background. The present one takes 360 to 550
from run to run, on a machine that was saturated throughout.

| found | change |
| --- | --- |
| a static vector carried through the checksum loop was boxed at every step | load the weights from an array: 790 ns |
| a fifth went on looking up sensors, at every level, though a short run has few twice | look them up only when sealing, 64 at a time |
| a fifth went on partitioning | out of place, with vector `compress`: 606 to 540 ns |
| sorting each leaf, and dividing its values | a counting sort, and a multiplication by the inverse |
| one job for all of a tile's work held tails for a second during a compaction | a job for folding, and one for the files |
| four large merges at once took a third of the heap | one allowance for the node |

Compaction still rebuilds the trees, though for recent rows it gains only a shared dictionary (2 bytes a
reading). Copying the leaves would save about a fifth, and leave more slabs of late rows to search. It
was not built.

Vector code is very slow until the JIT has fully compiled it, and a restarted node missed its first
seconds of queries. A node now runs made-up rows and queries through a store of its own as it starts.
