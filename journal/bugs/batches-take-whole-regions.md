# Batches of rows took twice what was counted

**Found by** a rerun of the script for [the largest writes to many datasets](large-writes-to-many-datasets.md), on a busy machine.

**How it showed.** A `512m` node ran out of heap after 15 s, in one run of 17. In the others, up to 208 of 256 MiB were in use after a full collection.

**Cause.** Heap dumps had 175 MiB of live objects in 216 MiB of regions. The collector gives an array of half a region, 512 KiB, a whole one. The parser's batches and a small node's tails
had 8,192 rows, and with sensors of 64 bytes that is 512 KiB and a header. Their builder also doubled that array past what the rows could use, to as much as 1 MiB and a header, which takes two regions.

**Fix.** `Rows.batchSize` makes a batch a thousandth less than a power of two, for the parser and the store alike. A builder's sensors never grow past what its rows can use.

| twelve runs of 30 s before, and ten after | before | after |
| --- | --- | --- |
| the most in use after a full collection, MiB | 208 | 189 |
| full collections in a run | 29 | 13 |
| lost to rounding in the fullest dumps, MiB | 37 to 41 | 3 to 6 |

None of those runs lost a node, so they show the margin and not the crash.

**What is left.** Hand-overs to new tiles keep the tails that they read, 45 MiB in the fullest dump. `Scans` counts those only after five seconds.

**Cost.** A small node's large add makes tails of half the size, so it has twice as many to search for repeats.

**Tests.** `BodyParserTest`, `TailMemoryTest.aSmallNodesTailsTakeNoRegionsOfTheirOwn`. Both fail without the fix, for sensors of 40 and 64 bytes.
