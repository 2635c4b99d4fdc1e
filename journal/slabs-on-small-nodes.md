# Slabs on small nodes

## The problem

A thousand nodes of 512m missed the brief's 200 ms at its own load. The few that held tiles spent 35 cores on searches once the window was full, where large nodes spend 0.5, and a copy took 27 bytes of disk against 11.
The suspects were the lack of a hot index, the quick compiler (C1), and the lack of vector kernels.

`StoreBench` shows all of it with one tile of twelve, at 33,000 rows a second with eleven minutes stored, and the settings of a 512m node:

    experiments/store/run DIR -Dthreads=1 -Dsample=12 -Dfirst=3 -Dhistory=660 -Dlive=20 -Dqps=2000 -DwarmSteps=6000 -DcacheBytes=12450000 -DhotBytes=17825792 -XX:TieredStopAtLevel=1

That script adds the vector module, which the rows with C1 or scalar kernels ran without. `-DhotBytes=1 -DunsavedRows=150000` gives the old way. Times are CPU for a query of the whole cluster, in single runs on a busy EPYC, and equal runs differ by a fifth. The answers' digests were equal in all.

## The limit

A large node's store takes 87 µs a query there, and scans 51,000 rows. From files, with C2 and vectors, it is 326. Scalar C1 code needs about 1.2 ns for each of three columns, so 73,000 rows and their pages cost it about 500 µs at best.

## What each change gains

| one after another | µs a query | rows scanned | bytes a row | ns to add, fold and save |
| --- | --- | --- | --- | --- |
| segments alone, as in 0.6.0 | 4,802 | 722,000 | 27.4 | 573 |
| slabs, with bins of up to 65,536 rows | 2,707 | 79,000 | 15.7 | 1,201 |
| a full pool keeps its slab; static handles; scalar kernels by words of marks | 1,319 | 73,000 | 11.2 | 901 |
| 64 saved boxes a tile, in place of 256 | 1,296 to 1,356 | 93,000 | 11.2 | 902 |
| **C1 is told to inline four kinds of method** | **964** | 93,000 | **11.2** | 829 |

The third row's parts were not timed apart. With C2, where the kernels matter less, it took 1,054 to 626.

- **The 27 bytes were ids.** A segment of 200,000 rows names nearly all of a tile's 167,000 cars. A slab names them once in 8.8 million rows. A segment also meets the box's edge, and a window had over a hundred.
- **A small node's bins had 1,024 rows,** so a slab lasted four seconds, and that is why the index once [did more harm than good](bugs/cold-small-nodes-collapse.md). That size dates from when a whole slab had to fit in memory. Now only a few groups of bins must.
  So bins last up to 4 s on any node, as far as a 256th of the pool and a 512th of the heap's share allow. A head then follows the node's feed, and not its number of tiles.
- **A pool of 17 MB often has no hole while under seven eighths full,** and that ended each slab after about 14 bins. Now only a block larger than a group of bins does. Spare room in the stripes follows the bins in memory, and not all that the slab has had.
- **C1 makes 3.9 ns of `MemorySegment.get`,** and 1.2 of the same through a static `VarHandle`. It also calls `Unsafe.convEndian` for each load, which lies too deep for it to inline.
- **A row costs 45% more to store,** since it is folded and a segment's was not. That is about 0.3 cores at 1 x.

Twelve tiles of 3,300 rows a second on one node, as in a cluster of three, had slabs before. They went from 3,662 to 1,087 µs, from 27.9 to 12.0 bytes, and from 3,117 to 1,996 ns a row. A node of 384m has 11.9 bytes, and searches that are 45% dearer than at 512m.
Nodes of 1g to 8g get fuller bins too, and those of 13g have the bins that they had. These had twelve tiles, C2, vectors and five minutes stored:

| before; after | µs a query | bytes a row | ns a row | the index's heap, MiB |
| --- | --- | --- | --- | --- |
| 1g, at 80,000 rows a second | 845; 214 | 29.1; 11.5 | 1,091; 634 | 19; 47 of 96 |
| 4g, at 140,000 | 181; 98 | 15.4; 11.6 | 620; 524 | 53; 95 of 523 |

## What was not taken

| option | µs a query | why not |
| --- | --- | --- |
| C2 with segments | 2,473 | it halves what is twenty times too much |
| C2 with slabs; and vectors | 626; 326 | Every method must first run as profiling code, in which a load takes 20 ns, and the JVM cannot be told to profile only some packages. On a lone node C2 still took 0.15 to 0.45 cores in the second minute, and the process 465 MiB against 395 |
| `-XX:C1MaxInlineSize=100` | 803 to 926 | it grows all compiled code on 1,000 cold nodes. At 50 or 70 it gave 1,150 to 1,190, and `C1MaxInlineLevel=20` nothing |
| bins of 16,384 rows; of 131,072 | 1,956; 1,124, for 1,319 | the first has 12.8 bytes; the second leaves no room for a second tile |

These ran for two minutes, against 1,090 µs:

| knock-out | µs | why not |
| --- | --- | --- |
| a slab that is only in files keeps its saved totals | 1,026 | too little |
| and 256 saved boxes | 830 | twelve tiles' totals would fill the heap's share |
| an open slab is joined at five parts | 1,009 | saving costs 43% more |
| twice the leaves | 1,071 | nothing, and 0.4 bytes |

## On 1,000 nodes

One run on 25 machines of eight cores had the first commit, beside the first savings on idle nodes. The hosts took 12 to 22 cores. It had no heat maps and no faults, where the earlier run had both.

| at 1 x | 0.6.0 | this |
| --- | --- | --- |
| cores for searches, with ten minutes stored | 35 | about 5 |
| all cores | 83 | 31 |
| queries' p99, ms | 390 | about 80 until 520 s, **and then 300 to 1,600, with 429s** |
| bytes a copy | 27 | 11.1 |
| tiles | 12, and later about 40 | 12 |

A step to 3 x collapsed. A ramp of 45 s was carried, at a p99 of 131 with two minutes stored.

**My mistake was the keeper.** With slabs, every replica counted as cold, so all of a tile's queries left the short path and went to one replica, however long its queue, and no hedge left it.
The busiest took 1.3 cores on a machine whose host took 4.5 of eight, while the tile's other two replicas were idle. That rule spares large nodes' page caches.
A node with under 32 MiB of room now loads nothing back and never counts as cold. On 15 nodes with two minutes stored, that took the queries on the short path from 13,300 to 19,300, and a search from 391 to 502 µs.
With the busiest holder stopped for 150 ms in every 200, p99 was 161 ms and p99.9 291, against 225 and 791. The machine was busier in the second run, so **that it cures the tail is not shown here.**

## What stands in the way

- **A cold start costs holders more.** Twenty nodes on six full cores, all of them holders, had 69% of their first 40 s of queries good in place of 85%, and the backlog went after 17 s and not 8. That is one pair. C1 took a quarter more, and folding 0.3 cores.
- **Larger heads fill more of a small heap.** A lone node of 384m took a bulk load of 7 million rows, with ids that never repeat and 10 s of disorder. It had 38 full collections, which left up to 111 MiB of 162, where 0.6.0 had two, which left 61.
  It loaded as fast, and did not run out. Kestrel's own feed had one in place of eight, and the process took 266 MiB. The likely cause is the builders' scratch arrays, which are held softly and in no account.
- **A slab's first bin waits 4 s,** as on large nodes, so a new tile's first rows are searched in its head.
- **Tiles are still sized by rows,** so 960 nodes hold nothing while a step to 3 x meets twelve tiles. More tiles sooner were not tried.
- **Heat maps** are half of the search time when they are 0.5% of the queries. Their marking and adding are scalar.
- **The scrubber** reads 10 MiB a second on every holder, which was 0.005 cores besides the manifest that it no longer decodes.

## Wrong guesses

- **That the compiler was the main cause.** The layout was a factor of four with either compiler.
- **That the 5 ms mark needed moving.** With cheaper searches, large reads fell from 19 cores to 1.
- **That the simulation needed no change.** Its scaled bins never get fuller, so its small nodes made slabs of ten rows a bin, and all 20 seeds of `smallNodesTakeNewTilesUnnoticed` collapsed. It now scales the fuller bins.
  One seed then missed, at 273 ms, while side runs still had the price of a small node's full segments. That price was lowered for a while. An independent check found that all seeds pass at the old one once every replica searches, with a p99 of 174 at worst, so it stands.
- **That a bin which closes early does no harm.** With ids that never repeat, fuller bins closed in mid-course, and the rest of their rows came late. Such a slab now ends, and the next has shorter bins.
