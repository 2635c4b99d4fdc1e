# Heat maps

Each map page asked for its own grid every 2 s, at tens of milliseconds each, and 3,000 pages were to be served beside the
main job. New grids over a city were also up to two thirds of all search time on some fleets.

## Pieces: the roofline

3,000 pages ask for 1,500 frames a second. A frame of 1,280 by 800 pixels has about 14 pieces and 22,000 cells that are
not empty, so a node gives out 11 million cells a second.

| a cell as | bytes | a node would send | and print in |
| --- | --- | --- | --- |
| a grid's JSON | about 100 | 1.1 GB/s | several cores, before gzip (an estimate) |
| **five varints** | 8 | 88 MB/s | about 30 ns a cell to read and write again, by the profile |

So the format came first, and replicas keep the very bytes that clients get.

## Pieces: decisions

| question | chosen | why, and what lost |
| --- | --- | --- |
| Where is a piece kept? | In each tile's store | Only the store knows which rows lie between two cuts. It numbers them, so late rows need no case of their own, and a moved or restarted replica has nothing to forget. Not built: a gateway's cache that is proved by counts, which must search the last 75 s again for each frame |
| Do frames wait for each other? | No, each has its own round and cut | A node's pages ask for each piece 3.6 times in 2 s on average. Waiting a second would save about half of the packing, at the price of that second. Not built |
| The lattice | Powers of two in degrees, 3 wide to 2 high | A row finds its cell by a shift. Web Mercator's tiles need a logarithm or a table for each row |
| The window | It moves in tenths | An exact start needs half a minute of rows searched for every frame. The reply says which times it holds |
| How does the window move on? | Dense pieces have a pane for each step, and the others are searched again | See below |
| When memory is full | No more are adopted | Pages ask in a cycle, so the least recently used piece is the next one wanted |

`experiments/store/PieceBench` ran one node's 1,000 pages on two tiles of twelve, scaled up. Its machines were busy, and equal
work varied twofold between runs. The heap is exact.

| each row adds to the one above | frames, cores | heap, MiB |
| --- | --- | --- |
| every piece in 11 panes, with no limit on memory | 1.0 to 1.3, and 3.8 while the pages open | 750 to 880 |
| panes only from 256 rows a cell; varints with no branch on their length | 0.6 to 1.0, and 2.0 | 230 to 280 |
| the same within 250 MiB, where some pieces found no room | 0.5 to 1.6 | full |
| **panes from 1,024 rows a cell** | 0.5 to 1.2 | 190 to 220 |

On three nodes of four cores, with the full feed, 2,000 queries a second and 3,000 pages. Each is one run with seed 7, on a
machine whose other cores were overloaded, and other work on the scheduler landed between them.

| build | frames p50 / p99, ms | failed | longest without a frame, s | the queries' p99, ms |
| --- | --- | --- | --- | --- |
| 11 panes for all, and the old search of grids | 1,070 / 3,360 | 70% | 37 | 113 |
| fewer panes, and the search below | 17 / 660 | 448 | 4.3 | 89 |
| a frame takes one core in place of four | 12 / 487 | 791 | 7.6 | 58 |
| **levels move their windows in turn; panes from 1,024 rows** | 7 / 103 | 0 | 2.8 | 30 |

In the third run, the five seconds after the minute's turn had a p99 of 145 ms, and most others 30 to 50. In that turn every piece
without panes was searched again. One node with 1,000 pages on a quiet machine took 0.6 cores for them, at a query p99 of 6 ms.

## A new grid

The old search scanned a leaf once for each square that it met, about four times. Now each line labels the leaf's rows, and each
square adds up its label from the first-level cache. On Kestrel's fleet a map reads 3.5 million rows of 6 bytes or more, and this
machine streams a line in 3.3 ns. So the floor is 1.1 ms, and **it was not reached**. A third of the time is
still waiting for memory, at about 7 ns a line.

Mean ms of a 64 by 64 map over a city, on two tiles of twelve and scaled up. The builds of one row ran in turns in one process, and
gave equal answers.

| fleet | rows in a map, millions | 0.3.1 | before | now | times cheaper than 0.3.1 |
| --- | --- | --- | --- | --- | --- |
| Kestrel | 3.9 | 46.5 | 18.2 | 9.1 | 5.1 |
| seed 32, two decimals, before heads were labelled | 7.3 | 53.6 | 32.5 | 16.6 | 3.2 |
| seed 34, two decimals | 14.8 | 50.9 | 38.1 | 18.9 | 2.7 |
| seed 31, four decimals | 18.7 | 60.9 | 69.1 | 38.7 | **1.6** |
| seed 33, four decimals and rising | 26.2 | 56.4 | 68.8 | 43.5 | **1.3** |

On a quieter machine Kestrel's map took 5.5 ms. The drawn fleets have all rows up to 12 to 15 s late.

| also tried | effect |
| --- | --- |
| no fetching ahead | 14% worse |
| fetching 128 or 4,096 lines at once in place of 512 | none |
| touching the next leaf's lines inside the adding loop | 10 to 15% worse |
| touching both ends of each run first | 3 to 7% worse |
| guessing a square with whole numbers in place of doubles | 8% better in one run, and 13% worse in another |
| a tight loop over a head's rows | none: it was bound by instructions, and not by memory |
| labelling a head's rows too | 7 to 9% better when all rows are up to 15 s late |

The gain is least in the largest cities, with numbers of four bytes. There half of the rows lie in leaves within one square, and each such leaf still costs two
short runs of memory for the window's ends. Totals of leaves for each bin, with extremes, are the next thing to try.

## Wrong guesses

- **"A window cannot move without panes."** Most pieces have so few rows that searching them again costs what adding up their panes does.
- **"The first polygons stall a node for a second."** They did, on a lone node, which does not warm up.
- **"The tail is the pages'."** In one run many of its spikes fell where a profiler attached.
