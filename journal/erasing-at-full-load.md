# Erasing at full load

## The problem

[Erasing](erasing.md) promises one sensor's day within an hour while 1 x is held, and that had never been run. Its wait for slabs that queries use had never been seen to end on real nodes, and looked like a rule that could go.

The script that was meant for it could not have shown it. `bench --history` is made of other cars than the feed, so the erased car had no day, and the script had to switch off the check of answers.
So `bench` now has the drill `erase`, whose oracle knows the cut of the drop, and `experiments/erasing/hours.sh` stores hours at their real density.

Each figure is from one run, on pinned cores of an AMD EPYC whose other cores and disk were busy with other work.

## Is the wait needed?

Three nodes of 10g shared **five** cores, with 19 minutes of 1 x and no wait. The answers were not checked.

| minutes | erasure | search a query | p99 in each minute | cores |
| --- | --- | --- | --- | --- |
| 1 | none | 263 µs | 21 ms | 2.7 |
| 2 to 3 | one car, in 1 of 12 tiles. Done in 63 s | 402, then 350 | 49, 30: held | 4.0, 3.3 |
| 4 to 10 | 1,000 cars, in all. Not done when the run ended, after 6 minutes | 538 to 906 | 45 to 68: 5 of 7 not held | 4.2 to 4.9 |

My guess after the first erasure was that the wait could go. The second refuted it. A dissolved slab has left the hot index, and a search of its segments takes about three times as long, though some of that is the wait for a core.
Nothing was refused at 1 x, but at 4 x it would be about four more cores of search, where five are free and the rewriting wants them too. A rule by value, or a month's demands, is that case.

**So the wait stays.** Sparing slabs only when many tiles have matches would make one car 20 times quicker, and add a threshold, for a promise that is met without it.

## The hour

A day of 1 x is 380 GB a node, and the disk had 30. But a car is in one or two of 12 tiles, and each replica sorts alone. So one node got **ten hours of one tile's share**, 167,000 cars in one city: 1.21 billion readings, regrouped by place.
It was restarted with those files out of the page cache. It had four cores and 13g, and ran **all** of 1 x in a second dataset, which is more than one of three nodes does.

| erasure | done in | rows rewritten | result |
| --- | --- | --- | --- |
| one car's ten hours, from a cold cache | **55 s** | 130 million, or 11% | count and sum fell by exactly its 7,276 readings. Its id was in 50 files before, and in none after |
| 1,000 cars' ten hours | **461 s** | 1,436 million | every file, and slabs twice: 3.1 million rows a second, at about 385 ns of CPU each |
| an id that is nowhere | 24 s, with the drop after 10 | none | the look at 496 segments' dictionaries, and the checkpoints |
| a car of the live feed, meanwhile | **1,170 s** | its tile's slabs | the wait ended by itself, as the series that reach 19 minutes back moved on. A search took 142 to 240 µs throughout |

Over those 21 minutes **1 x was held:** queries had p99 9.4 ms and p99.9 49, acknowledgements p99 34, none was refused, and 514 of 514 checked answers were exact.
Two single minutes missed the p99.9, each for one stall of the whole node, of 440 and 315 ms. Both came while files were rewritten, and neither at a drop. No log of the collector was kept, so their cause is not known.

## From ten hours to a day

This is arithmetic. A day is 34.6 billion readings a node, and 2.9 billion a tile.

| part | this car | a car in every file of one tile | limit |
| --- | --- | --- | --- |
| the look at all dictionaries: 10 s for 1.2 billion, at most | 5 min | 5 min | cold, some 6 GB of reads, by estimate |
| rewriting, on one thread for each tile, at 385 ns | 0.3 billion rows: 2 min | 3.1 billion with the slabs twice: 20 min | one core. Two tiles go at once |
| the disk, at 11 bytes a row | 3.5 GB each way | 34 GB each way | 60 MB/s in all, at that pace |
| the wait, which runs meanwhile, and then the last slabs | 20 to 26 min | the same | |
| **in all** | **20 to 26 min** | **about 26 min** | 60 |

A car in every file of four tiles would take about 45 minutes, and of six over the hour. The cores bound it, not the disk. Building costs 280 ns a row [at best](old-hours-once.md), so only a rewrite that copies the untouched leaves as bytes would gain much.
That was not built: the dictionary must lose the id, so every leaf's codes would change or the format would need holes, and the target is met without it.

**What misses the hour** is a pass that touches every file, which the promise does not cover: three hours for each day stored. An erasure that is asked for meanwhile waits for the next pass.

## A killed rewriting goes on

`backup --rewrite` noted its objects only at its end, so the next run began again. It now writes a note for each object that it has looked at, with a hash of the rules, and the next run takes over the notes whose rules are the same.

A plain backup would have deleted that work when it cleaned up, and an hourly one could so keep a long rewriting from ever ending. So it commits the finished replacements too. The next `--rewrite` reads them again, but writes nothing.
Keeping notes across backups' numbers would spare that read. But a clean-up could then delete an object that a later run has just taken over, which the numbers in the keys rule out today.

On SeaweedFS, with 301 objects, two runs were killed after 63 and 181. The third wrote only the other 120, and the first backup then restored just the readings that were left.

## The refusal after a lifting

After a lifting, the next write on each open connection got 503. That is needed: a resend of the wrong readings that sat at a paused node must not arrive after the lifting, and the node knows only that it is no older than its connection.
But it is needed only for a write that could match. Now one is refused only if it has a row before the `to` of a rule that its dataset has had lifted, so the correction of a past day no longer touches the live feed.
Judging by the whole rule would spare a few more, but the rule may be forgotten at its lifting, and would have to be kept beside the map.

## Other checks

`experiments/erasing/against-duckdb.sh` ran the bus file's four erasures, their resends and the correction on three nodes, with restores before and after `--rewrite`. All 13 figures equal DuckDB 1.5.1's.
The file is not in the repository, so `ErasureRulesIT` has the same four kinds of rule against a scan.

`gridfold chaos --erasures --seconds 240` passed whole twice, on six cores of its own, with the seeds 619942108 and 775384598: 25 erasures, and none of 1,995 checks of them failed. The earlier runs' refusals had come on overloaded cores, and did not recur.
