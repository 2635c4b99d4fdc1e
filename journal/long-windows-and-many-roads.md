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

## `sensors` on small nodes

A tester had got 413 for 60,000 ids on nodes of 1g. Three such nodes list 60,000 cars that stay in their places, and choose among 120,000. They list 30,000 that each have rows in all of five tiles, and refuse 60,000 of those in 0.1 s.
That is the manual's limit, since each id counts once for every tile. Joining the tallies as they arrive would lift it, but would hash on the main loop for a fleet that does not exist. The refusal spoke of windows alone, and now names tiles too.

## `chaos`

It asked for neither percentiles nor `with=sensors`, since its oracle only adds. Now such a request follows an export of the same readings, which the checker judges. Nothing leaves that dataset, so equal counts mean equal rows, and the client works the figures out from the export.

## Measured, and left

| | found |
| --- | --- |
| a street's day from a cold disk | 56 MB, so 1.7 GB for 30 days, where the aim is 0.14. Reading no gaps between blocks gives 48 MB and takes a third longer. Its edge has 2.5 million rows, which are about 9 MB by themselves, so the aim needs smaller leaves or totals by day. A car's day reads 203 MB, where 0.5.1 read 378 |
| a restore of 300 datasets with three readings each | 45 s. Of that, 27% makes the datasets and 48% reports their progress, by two commands each, one at a time. Commands that are sent together void each other, so it needs one command for many datasets |
