# The start of each column

A plain box cost 276 µs on a node, where the floor is about 55. The study named two causes in the search: fetching does not overlap the scan, and side runs take 15% for 1% of the rows.

All figures are from `RegionBench` on a busy EPYC with AVX2. Runs there differ by 20%, so the variants took turns in one process, query by query, and were compared within classes of rows read. Differences of 2% are then about the noise.

| share of the plain search | |
| --- | --- |
| the edge: its kernels; waiting for memory | 26%; 23% |
| ranks and sums at a window's ends | 13% |
| slabs of side runs | 13% |
| tails; the head; extremes | 7%; 5%; 6% |

## Fetching

`RowScans` touched every line of a batch and then scanned it, so the two took turns. [An earlier try](the-cost-of-a-query.md#tried) on a Xeon with AVX-512 found that fetching less gained 13% on long scans and lost 20% on short ones.
With AVX2 the kernel takes 6 GB a second, which the processor's own prefetcher can supply once it has seen a few lines.

| fetched ahead, of each column | plain, µs | `where` |
| --- | --- | --- |
| all | 164 | 321 |
| 1,024 bytes | 150 | 307 |
| 512, if it has over 1,024 | 153 | 311 |
| 256, if it has over 2,048 | 159 | 311 |
| **256** | **148** | **292** |

Two more rounds, without tags, gave 105 and 128 µs for all, 100 and 118 for 256 bytes, and the same for 128 and 400. So it gains 5 to 10%. **It was not timed with AVX-512,** where by the earlier figures it is about even.
A file's ranges are still announced whole.

## The kernels

The machine code showed that C2 broadcasts a constant again in each turn of a loop, in two instructions, and that counting a mask takes five with AVX2. The loops now load their constants, count in a vector, and compare only by "less".

| ns a row, in the cache | before | after |
| --- | --- | --- |
| one coordinate; two | 0.52; 0.69 | 0.42; 0.56 |
| the same with tags | 1.06; 1.16 | 1.00; 1.13 |
| the whole search, µs, beside 256 bytes alone, and with the branch below | 100; 118 | 98; 114 |

## Tried, and left

- **A branch that leaves out the high sums of narrow values.** It gave 0.37 ns for 0.42, and was a fault. Once both sides had run, as they do in every node's trial of its kernels, C2 put that sum on the heap in each turn of two loops,
  which then took 1.6 to 7 ns a row. Our timings had only narrow values, and `PackedSlabTest` found it. Time a kernel after `MadeUpInput` has run, with the node's options, and count what it allocates.
- Counting a window's end leaf by leaf over all its strips, in place of strip by strip: 101 and 120 µs against 100 and 118.
- Turning the mask into a vector and using it as bits: 0.47 ns, since C2 makes a blend of that.

## Not tried

Together these gain about a tenth of the search, so 45,000 queries a second will not come from the search alone. Side runs are next: a saved box recalls each run's groups one by one, where a run inside the window needs one entry, and
a new box walks six to nine small slabs. The edge would read a third less if the top byte of each coordinate lay apart, but that is another format.
