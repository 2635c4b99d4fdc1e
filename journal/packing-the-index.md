# Packing the hot index

## The problem

Three nodes of 16 GiB held 1.5 times the Kestrel feed, on a third of their cores. At twice the feed the p99 was 414 ms. A row took 15 bytes in the hot index, so the 19 minutes
that queries reach no longer fitted, and segments had to answer. Four times the feed would need 27 GB a node.

A study estimated each field's entropy, and patched 0.4.1 with a prototype.

| bytes a row at 1 x | 0.4.1 | entropy | the prototype |
| --- | --- | --- | --- |
| place | 4.46 | 3.60 | 3.91 |
| value, by leaf and by time | 4 | 1.06 | 2.50 |
| time and leaf; in 0.4.1 also a rough place | 4 | 1.04 | 1.12 |
| running totals | 1.99 | | 0.34 |
| extremes, spare room | 0.74 | | 0.22 |
| all | 15.2 | 5.7 | 8.1 |
| all at 4 x | 14.9 | 5.4 | 7.8 |

The prototype's plain searches cost 0.98 of 0.4.1's at 1 x and 0.85 at 4 x, and it held 2 x in one run of a cluster. It answered only plain boxes, failed on values of over 30 bits,
could not let go of old bins, and had its sizes set by hand. It also ruled these out:

| option | result |
| --- | --- |
| hold the value only by leaf | 6.7 bytes, but searches cost 1.6 times at 1 x and 2.1 at 4 x, since an end reads a line of every leaf in the box |
| read a coordinate's top ten bits first | 8% on long scans alone, and a loss in the store |
| fetch fewer lines ahead | no change |
| hold a crowd's rows twice more, in thin strips | 2.3 times as fast as 0.4.1 in place of 1.6, for 14.4 bytes. Not built |

## The design

[Storage](../docs/contributing/storage.md#the-hot-index) describes it. These choices go beyond the prototype.

| question | taken | why |
| --- | --- | --- |
| wide values | packed like any others up to 56 bits, and else held whole. Those of over 31 bits are added a row at a time | one code and one layout serve all values, and the scalar kernels exist anyway |
| values that drift | a slab that ends because its values outgrew their code gives the next three bits more | with only an eighth of room, the slabs of a rising counter would get shorter and shorter |
| the rank of a time in a leaf | one class, `EndRows`, for boxes, extremes and the walk | the prototype and 0.4.1 had three ways between them |
| a faster feed | bins get up to four times the rows before they get shorter than 4 s, and leaves keep 32 rows of a bin | each slab in a window has the box's edge to scan |
| small slabs | keep 8 rows of a bin in a leaf, up to 1,024 leaves | with 32, three tests of small indexes scanned over half as many rows as they counted |
| which slabs are dense | those with a quarter of their cells under about 700 m across | see the wrong guesses |

## How it was measured

`RegionBench` ran one tile of twelve for 10 to 19 minutes of feed, on a very busy Intel Xeon. Each build had its own JVM, and they took turns of 20 queries on one core. Equal code then differed by
2 to 3%. Side by side on different cores it differed by 10 to 20%, and such figures are marked †. Times are mean µs of CPU, scaled to twelve tiles, and only those of one line compare.
Every run that ended had equal digests of answers. No quiet machine was used, so read these as ratios between steps, and not as the product's speed.

## Searches

These are from before side runs, while the index still held the late rows.

| | 0.4.1 | packed† | and shorts | and a scan for ranges; marks by words |
| --- | --- | --- | --- | --- |
| boxes | 95 | 1.01 | 0.97 | 0.98 |
| of those, new boxes | 103 | 1.25 | 1.16 | 1.17 |
| series | 313 | 0.70 | 0.77 | 0.78 |
| polygons | 495 | 0.80 | 1.01 | 0.99 |
| corridors | 367 | 1.40 | 0.97 | 0.95 |
| `min_value` | 319 | 0.92 | 0.92 | 0.81 |
| of those, new boxes | 298 | 1.35 | 1.28 | 1.09 |
| grids | 916 | 1.48 | 1.12 | 1.07 |
| pieces that are not kept | 20,084 | 1.82 | 1.05 | 1.02 |

A second run of the last column gave 0.92 for boxes, 1.01 for polygons, 0.98 for corridors, 0.79 for `min_value`, 1.02 for grids, 1.06 for pieces, and 0.74 for one minute of pieces.
With AVX2 it gave 1.03 for boxes and polygons, 0.87 for `min_value`, 1.22 for grids and 1.24 for pieces. That has no instruction to permute bytes across a vector.

- **Shorts.** A leaf of four times the area meets four times the squares, and each square unpacked the values again: 2.9 ns for 16 rows. Unpacking once takes 0.7, and each square then 0.6.
  Rows that go one by one are tallied as numbers, and decoded once for each square. Their offsets pass four lines at a time. The three were timed together.
- **A scan for ranges.** A range of values was a filter like any other, so it unpacked its column twice, in ints.
- **Marks by words.** Comparing 64 rows for each store took 1.24 ns for 16 rows in place of 1.62.
- The point at which a chunk's rows go one by one hardly matters†: at 32, 16 and 8 squares, pieces took 20.7, 19.9 and 21.7 ms.

**Missed:** heat maps are still 2 to 7% slower than in 0.4.1, and new boxes 11 to 17%, since an edge crosses 1.6 times the rows. Leaves of 2,000 rows would cost about 0.4 bytes, which the disk's target has no room for.

**Side runs changed the picture.** With the late 1% of rows in runs and tails of their own, those took 29% of a search's CPU at 1 x and 38% at 4 x. The whole store's boxes then cost 1.3 times 0.4.1's,
and polygons, corridors and heat maps about 1.2.

## The crowd

One tile in the crowd, with side runs.

| | µs | bytes a row |
| --- | --- | --- |
| 0.4.1 | 1,068 | 15.1 |
| without smaller leaves and a total for each millisecond | 1,190 | 6.9 |
| without a head's groups of 16 parts | 1,178 | 7.6 |
| with both | 1,065 | 7.6 |
| before side runs, and without the groups | 821 | 7.9 |

So each half of the step gains a tenth, and side runs take it all back. The study's 1.6 times was not reached.

## The fold

Packing did not change its cost: 206 to 208 ns a row against 209. Numbering the sensors, which the seal used to do, then became part of it. A profile of 260 ns gave the head 100, writing bins 55, sensors 35
and routing 21. These steps ran on three tiles, in turns.

| step | ns a row |
| --- | --- |
| before | 224 |
| new rows are sorted by part, and their lines loaded 128 rows at a time; heads keep their bounds | 199 |
| 512 rows go down each level of the splits together, in place of four | 198 |
| a bin's rows leave the head as runs; a fast feed is folded in larger strides | 194 |
| parts of 128 rows in place of 64 | 182 |

| one tile | 0.4.1, without sensors | before | the first three steps | and parts of 256 rows | searches with such parts |
| --- | --- | --- | --- | --- | --- |
| 4 x | 173 | 274 | 225 | 195 | 1.00 |
| 1 x, on a busier machine | 315 | 389 | 348 | 313 | 1.00 |
| rows up to 15 s late | 315 | 458 | 376 | 317 | 1.03 |

The floor, which is to move a row's bytes once, is about 9 ns, so this is far off. What is left is flat: no loop has a tenth of it. A row is still routed in 12 to 14 steps, sorted four times, and copied
into the head, out of it, and twice into the slab. A head of sorted batches would end the scattered stores, but a part would then lie in 12 to 80 pieces, each a cache miss for every search. It was not built.

## Wrong guesses

- **That one dense cell makes a dense slab,** as in the prototype. At 4 x a slab has four times the cells, and all twelve tiles had some: from 1 to 150 of 256. They took 8.29 bytes a row where 7.84 would do,
  and searched no faster (395 against 372 µs). The crowd's tiles have 25 to 61 of 64.
- **That routing waited for its own loads.** Taking rows down level by level gained 1 to 4 ns.
- **That small parts keep a head's searches cheap.** Four times the rows cost 0 to 3%.
- **That the flight recorder's samples name the loop.** They gave a tenth of a search to a method of ten instructions. async-profiler's agreed with the kernels' own timings.
- **That a scan with no filter column reads none.** Only the loop for shorts does not. A file's scan left that word an offset, and the JVM crashed in two tests.

## Vectors on the heap

The prototype's vectors were boxed in four runs, which cost up to 1.7 times, and blends in place of masked operations ended that for no known reason. The loops over ints keep the blends. `PackedSlabTest` asks four kinds of question
until each allocates under 4 kB; before they are compiled, one takes up to 4 MB.

- It found that AVX2 cannot reduce longs to their least or greatest, so Java does that on the heap: 17 kB a search. Those three loops now exchange lanes.
- Its first form failed 2 runs in 24. Its boxes held one whole cell, and 3,000 rounds did not always call that loop often enough to have it compiled.

Not measured: the speed of values of over 14 bits, the scalar kernels, several searching threads, and ARM, whose four lanes take the scalar form for packed columns.
