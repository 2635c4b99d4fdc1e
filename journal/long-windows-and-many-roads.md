# Long windows in pieces, and roads settled where they lie

## The problem

[Three questions](tallies-without-hashes.md#figures) missed their targets: a day's percentiles took 67 to 85 ms for 35, one car's day 180 to 199 for 100, and 50,000 roads with sensors about 3 s beside the usual load, for 2.7.
The peers' figures were from another machine, and no run with a `where` on every query had reached its oracle.

Figures are from a busy machine unless they say "quiet". There, only CPU times and rows mean much.

## A day's percentiles

**Roofline.** 16 million rows match, at 10 bits each: 20 MB, or 1 ms of memory. Counting takes about a cycle a row, so 2 ms on four cores. The search took 158 ms of CPU.

| share of the CPU | |
| --- | --- |
| unpacking the values; counting them; their totals | 20%; 11%; 4% |
| walking, fetching and testing the edge | 30% |
| the first count, which guards the limit | 13%, **on one thread**, and begun twice: 5 ms as a small query, and then as a large one |

We had guessed that unpacking was the thing to mend. But the count alone took over half of the target, and strips read 23 million rows to find 14.6.
An old hour is a set of files by itself, so a line in time at a whole hour costs nothing. A window of over four hours is now counted and tallied in four such pieces (`TimeRange.pieces`).

| | strips | pieces of time |
| --- | --- | --- |
| rows read for each that matches | 1.58 | 1.19 |
| CPU, ms | 158 | 66 |
| latency, ms | 71 | 21 |

The machine was also less busy for the second. The count shows how the rows are spread, and if one piece has over half of them the tally goes by strips as before.

**Not built:** dividing each tile's share in the planner, which would serve plain boxes too, but take them off the short path. Counting in the transposed planes, four values to a word, would save about a sixth.

## One car's day

Its 17,280 rows lie in about 800 segments, and a leaf has one or two. Only a copy by sensor avoids reading each such leaf's codes, which is why the peers stay ahead.

| change | CPU, ms | latency, ms |
| --- | --- | --- |
| before | 205 | 188 |
| the same four pieces, which the export reads at once as it does tiles | 157 | 50 |
| also read single times of a leaf, and test a code's range before its bit | 119 | not comparable |

## 50,000 roads with sensors

In the harness's city they have 35 million readings and 5.2 million pairs of road and sensor. Three quiet runs of three nodes at 1 x, with a `where` on every query, gave these in ms, in the order asked:

| run | roads | with sensors | answers checked |
| --- | --- | --- | --- |
| 1 | 1,750, 949, 1,010, 956 | 3,570, 3,120, 2,660 | its time was up |
| 2 | the fourth 822 | 3,250, 2,790, 3,080 | 111 exact |
| 3 | the fourth 931 | 3,120, 2,910, 2,790 | 111 exact |

The summary had left out the other steps. A request with sensors took about 9.6 s of CPU there and 5.1 on one node, and half of the cores were idle. Every pair and id went to the gateway, over 120 MB, where one thread sought 50,000 medians.

| option | verdict |
| --- | --- |
| add up on several threads | not built. The pool has two places on four cores, and those bytes would still travel |
| **a tile that holds all of a road settles it:** it sends the number of sensors and the middle one | taken. The tile sees that from its own share's box, so the gateway plans nothing. Roads across a border, and all those of a window in which tiles were replaced, go as before |
| select the median with no branch | taken, with the above. Seeking medians went from 4% of the request to 1.7 |
| keep a car's latest entry for each road, not only for the last one | taken. Merging went from 5.9% to 3.4, and finding entries from 8.1 to 6.3 |

Together they took one node's CPU from 5.06 s to 4.2, and the gateway's part from 0.51 s to too little to see. Counts, sums and sensors were equal before and after.
What is left is flat. Reading and hashing ids, which a window over two slabs needs, is 14%. Without sensors, parsing and printing take 0.25 s on one thread, and collecting their garbage 0.17.

### Beside the usual load, it is not shown

There was one more run of three nodes, with the change, and with a retention of 21 minutes. Its host withheld 136 s of CPU, where those above lost 1 to 3, and the same plain roads took 1,680, 1,730 and 1,620 ms.
With sensors the first request **failed**, and the others took 3,990, 3,290 and 3,760 ms. The step before them was held, at a p99 of 30 ms, and all 129 answers that were checked were exact.

So sensors took 2.2 times as long as plain roads there, and 3.1 times before, which would be 2.1 s on a quiet host. That is only reasoned. The run cannot tell the host from two other suspects:
under such a retention slabs now stay in parts, and a leaf's codes are read from each part; and no road is settled if tiles were replaced within its window.
On one live node with that retention, codes were only 6% of the request, but its quick load had left few parts, so that settles nothing.
The warm-up asks for no tags or sensors, so a node's first such request also compiles that code.

## Beside the peers

`experiments/questions/table` ran cb3a47c1, 0.5.1 and both peers on one quiet EPYC, three times in turn. Each had four cores, and three others ran meanwhile on other cores. Cells are mean latencies in ms.
The first answers agreed in all four systems, by the last three digits of their counts and sums. For roads and districts, which the peers' SQL approximates, the two builds agreed.

| | target | now | 0.5.1 | ClickHouse | DuckDB |
| --- | --- | --- | --- | --- | --- |
| the plain mix | no slower | 0.75, 0.58, 0.73 | 0.75, 0.63, 0.73 | | |
| its CPU | | 0.62, 0.48, 0.60 | 0.65, 0.53, 0.62 | | |
| the CPU with `where` | four times that | 1.42, 0.98, 1.24 | 11.1, 9.8, 10.0 | | |
| a box of 500 m | no slower | 0.41, 0.32, 0.36 | 0.39, 0.27, 0.40 | 10, 11, 11 | 13, 18, 12 |
| of 20 km | no slower | 1.5, 1.1, 1.3 | 1.5, 1.4, 1.4 | 78, 73, 60 | 73, 68, 52 |
| a polygon of 20 km | no slower | 7.0, 4.3, 3.8 | 7.3, 4.0, 3.9 | 300, 269, 216 | |
| a grid | no slower | 31, 25, 26 | 29, 25, 25 | 191, 262, 182 | 218, 281, 212 |
| 200 districts | no slower | 44, 34, 37 | 50, 39, 39 | 742, 755, 717 | |
| percentiles of 20 km | 40 | 15, 14, 16 | 162, 133, 130 | 65, 72, 59 | 53, 56, 52 |
| of 1.5 km for a day | 35 | 28, 25, 23 | | 48, 52, 46 | 32, 34, 32 |
| sensors of 8 km | 100 | 80, 57, 70 | 273, 223, 244 | 84, 92, 71 | 82, 91, 81 |
| of 20 km | 600 | 285, 278, 282 | 413 | 328, 512, 280 | 347, 605, 342 |
| 50,000 roads, at rest | 1,000 | 650, 496, 659 | 1,236, 825, 1,194 | 2,810, 2,639, 2,449 | 4,027, 3,999, 4,125 |
| with sensors | 2,700 | 1,710, 1,334, 1,460 | 413 | 3,976, 4,065, 3,920 | 5,466, 5,248, 5,682 |
| a car's ten minutes | 100 | 26, 21, 22 | 721, 687, 689 | 4.2, 3.9, 3.4 | 4.5, 3.6, 3.7 |
| its day | 100 | 44, 39, 31 | | 13, 13, 12 | 20, 21, 19 |
| export as CSV, s | 3.9 | **6.6, 5.7, 6.0** | | | 3.7, 3.0, 3.3 |
| as Parquet | 5 | **8.5, 7.1, 7.8** | | | 2.5, 2.2, 2.5 |
| import of CSV | 8 | **12.7, 10.7, 10.6** | | | 3.4, 2.5, 3.0 |
| of Parquet | 8 | **20.7, 16.0, 17.3** | | | 2.0, 1.5, 1.7 |

The peers are up to twice as quick here as on the study's Xeon. So sensors of a large box are only level with them, and a grid is 6 to 10 times as quick, where the study had 11.
An export as CSV keeps only two cores busy, since a page is printed only once the last has been sent.

## `sensors` on small nodes

A tester had got 413 for 60,000 ids on nodes of 1g. Three such nodes list 60,000 cars that stay in their places, and choose among 120,000. They list 30,000 that each have rows in all of five tiles, and refuse 60,000 of those in 0.1 s.
That is the manual's limit, since each id counts once for every tile. Joining the tallies as they arrive would lift it, but would hash on the main loop for a fleet that does not exist. The refusal spoke of windows alone, and now names tiles too.

## `chaos`

It asked for neither percentiles nor `with=sensors`, since its oracle only adds. Now such a request follows an export of the same readings, which the checker judges. Nothing leaves that dataset, so equal counts mean equal rows, and the client works the figures out from the export.
With the upper middle sensor planted in place of the lower, 7 answers broke the promise in 20 s.

## Measured, and left

| | found |
| --- | --- |
| a street's day from a cold disk | 56 MB, so 1.7 GB for 30 days, where the aim is 0.14. Reading no gaps between blocks gives 48 MB and takes a third longer. Its edge has 2.5 million rows, which are about 9 MB by themselves, so the aim needs smaller leaves or totals by day. A car's day reads 203 MB, where 0.5.1 read 378 |
| a restore of 300 datasets with three readings each | 45 s. Of that, 27% makes the datasets and 48% reports their progress, by two commands each, one at a time. Commands that are sent together void each other, so it needs one command for many datasets |
