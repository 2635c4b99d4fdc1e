# Sensors by leaf, and an index of ids

## The problem

0.5.1 stored a slab's sensors by cell and time, each as a distance to an earlier row with the same one. [That was chosen](the-slab-file.md#sensors-decided-the-size) when nothing asked for sensors.
A study then timed every question against ClickHouse and DuckDB, on 120 million readings of one city and on 112 million of one district's day.

| question | 0.5.1, ms | the better peer | why |
| --- | --- | --- | --- |
| the sensors of a street | 16 | 15 | it unpacks whole cells of 256,000 rows, and sorts them by leaf |
| one car's ten minutes | 924 | 5.6 | it reads every id of each slab, and then every column of each slab that has the car |
| one car's day | 776 | 21 | the same for 800 segments |

The floor for a car's ten minutes is 120 rows and a look-up in each file: under a millisecond. Only a second copy of the rows by sensor reaches that, which would double the disk and the write path. The aim was 100 ms.

## The column

The first plan was to keep the format and unpack faster, since a plain column takes 2.3 bytes a row where the distances took 0.6, and the disk decides whether four times the load fits.
But the 0.6 came from a generator whose cars report in the same order each time. In a shuffled fleet the distances take 1.9, so they bought little for their cost.

| way | bytes a row | verdict |
| --- | --- | --- |
| distances by cell and time, with a cache of sorted cells | 1.9; 0.6 in a fixed order | a quarter of a large question's CPU, and most of a street's |
| **a packed column in order of leaf and rank** | 2.3 to 2.5 | taken. It needs no table, since the bins' running counts give each leaf's place |
| a list of codes for each cell, and a place in it for each row | about 1.9 | not built. It costs a second pass in each join, and a second read for each look-up |
| a column in memory | 2.4 of the pool | not built. Memory is what four times the load lacks |

`FileBench` with a shuffled fleet and a part each 11 s, before and after. Times are the thread's CPU without the kernel's, in single runs on a very busy machine, so they differ by a third between equal runs. Bytes are exact.

| | 1 x | 4 x |
| --- | --- | --- |
| bytes a row in memory | 7.99; 7.99 | 7.64; 7.64 |
| in parts | 11.19; 11.31 | 11.07; 11.21 |
| in a joined file | 10.11; 10.59 | 9.82; 10.50 |
| the same for a fleet in a fixed order | 8.82; 10.58 | |
| of that, the index and its zones | 0.13 | 0.13 |
| ns a row to write the parts | 42; 49 | 35; 32 |
| to join them from memory | 40; 20 | 40; 17 |
| to join them from files | 46; 53 | 58; 60 |
| µs to confirm a repeat in a joined file whose bins are in memory | 6.1; 2.9 | |

So a row costs 5 to 7% more disk, no memory, and about 20 ns less CPU. A fleet in a fixed order loses a fifth. Gone are the writer of distances, their waypoints, the tracing of one row, and the node's cache of sorted cells.

## Finding one car

The study's knock-out kept a box for each sensor in each file. A box says nothing of time, so in an old hour it holds most slices, and a box round a car that drives across a city holds many cells that it never entered.
**Zones** were built instead: a word for each sensor, with a bit for each 64th of the file's leaves. In a slab those divide place, and in an old hour time and place. Noting them is one `or` for each row.

| part | costs | spares |
| --- | --- | --- |
| the index of ids | 4.25 bytes an id | reading 18 bytes of each id. Every tile and hour must be asked, and most lack the car |
| zones | 8 bytes an id | about nine tenths of the codes |
| reading a leaf's codes before its other columns | nothing | the other columns of nearly all leaves |
| reading single rows of a segment's leaf | nothing | four whole columns, for a few rows |

The index is filled by counting, so ids that share a hash slow no write. Open addressing would have been quadratic in them, and the stored hash is public.
A part has two rows of each sensor, and a side run one. Zones there would add four to eight bytes to each row, so a file gets them only with 16 rows for each id. The others are read through: side runs' ids were a third of a car's ten minutes.

[Tallies without hashes](tallies-without-hashes.md#figures) has the figures.

## What it costs

- Files of formats 1 and 2 are sorted a cell at a time, and each keeps its last 16 cells. Questions of sensors were half as quick on them with one cell kept, and 50,000 roads missed their deadline. They last until their hour is regrouped.
- A damaged page of an old file's sensors costs `recover` a cell's rows, where it cost a block's.
- A join makes the index anew and does not read the old one, so it no longer notices damage to those pages. A look-up and the scrubber do.
